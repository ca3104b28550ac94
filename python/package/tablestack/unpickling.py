"""Reads the calls and results that `pickling` has written."""

from __future__ import annotations

import functools
import inspect
import io
import pickle
import sys
from collections.abc import Iterable, Iterator, Sequence
from types import CodeType, FunctionType
from typing import TYPE_CHECKING, Any

from . import _native, buffers, copies, imported, insides, needed, randomness, registries
from .errors import Error

# Stored pickles look these up in this module.
from .imported import note as _note_import  # noqa: F401
from .imported import sentinel as _sentinel  # noqa: F401

if TYPE_CHECKING:
    from .calls import Call

# Pickled bytecode runs only on the version of Python that made it.
VERSION = bytes(sys.version_info[:2])
# Ends a value whose pickle is followed by a list of the generators in its code. No pickle ends so, and `pickle.loads` ignores both.
HAS_GENERATORS = b"g"
# Among globals that only bear a module's name and file.
MADE_BY_EXEC = "__made_by_exec__"
# The file of all code that cloudpickle has pickled, since its release 3.1.3.
NO_FILE = "<dynamic-code>"
_MAKE_FUNCTION = "_make_function"
# Unrelated values of these types can be one object.
_INTERNED = frozenset({int, float, str, bytes, bool, tuple, type(None)})

# The results that the arguments being loaded refer to. An interpreter runs one task at a time.
_values: dict[str | int, Any] = {}
# What their function has brought.
_function_memo: list[_Memo] = []

# A function, and its arguments by position and by name.
Loaded = tuple[Any, Any, Any]


def load_call(
    call: Call,
    function: bytes,
    arguments: bytes,
    arrays: Iterator[memoryview],
    values: list[buffers.Source],
    id: str,
) -> Loaded:
    """It empties `values`, which are those of `call.used`."""
    if call.arrays:
        arrays = map(insides.note_array, call.arrays, arrays)
    needed.codes = []
    try:
        if not values and copies.MARK not in function and copies.MARK not in arguments:
            loaded = _load_call(call, function, arguments, arrays, values, id, None)
        else:
            with copies.Load(is_value=False) as load:
                loaded = _load_call(call, function, arguments, arrays, values, id, load)
        registries.file_waiting()
        imported.bind()
        return loaded
    finally:
        imported.named.clear()
        insides.brought.clear()
        registries.waiting.clear()
        needed.codes = None


def _load_call(
    call: Call,
    function: bytes,
    arguments: bytes,
    arrays: Iterator[memoryview],
    values: list[buffers.Source],
    id: str,
    load: copies.Load | None,
) -> Loaded:
    spaces: dict[object, Any] = {}
    file = Parts()
    unpickler = unpickler_of_function(file, function, spaces if values else None, arrays, load)
    loaded = _load_part(unpickler, call.function_labels)
    _function_memo.append(_Memo(unpickler))
    try:
        hold_values(call.used, values, spaces, id)
        file.go_to(arguments, 0)
        if call.is_apart:
            unpickler = (
                copies.Unpickler(file, arrays, load) if load else pickle.Unpickler(file, buffers=arrays)
            )
        return loaded, *_load_part(unpickler, call.argument_labels)
    finally:
        _function_memo.clear()
        drop_values()


class _Memo:
    def __init__(self, unpickler: Any) -> None:
        self._unpickler = unpickler

    @functools.cached_property
    def objects(self) -> Any:
        return self._unpickler.memo.copy()


@functools.lru_cache(256)
def _load_code(pickled: bytes) -> Any:
    return pickle.loads(pickled)


def _code(pickled: bytes) -> Any:
    code = _load_code(pickled)
    if (codes := needed.codes) is not None:
        codes.append(code)
    return code


def _part_of_function(place: int) -> Any:
    return _function_memo[0].objects[place]


def _load_part(unpickler: pickle.Unpickler, labels: Sequence[bytes]) -> Any:
    loaded = unpickler.load()
    if labels:
        for generator, label in zip(unpickler.load(), labels, strict=True):
            randomness.branch(generator, label)
    return loaded


class Parts(io.BytesIO):
    """One file for an unpickler, over one pickle after another. It copies none."""

    def go_to(self, pickled: bytes, start: int) -> None:
        super().__init__(pickled)
        self.seek(start)


def unpickler_of_function(
    file: Parts,
    function: bytes,
    spaces: dict[object, Any] | None,
    arrays: Iterable[memoryview] = (),
    load: copies.Load | None = None,
) -> pickle.Unpickler:
    """It notes the function's globals in `spaces`, if the results of other tasks are to share them."""
    if function[:2] != VERSION:
        versions = (*function[:2], *VERSION, sys.executable)
        raise Error("it was sent by Python {}.{}, but the worker runs {}.{} ({})".format(*versions))
    file.go_to(function, len(VERSION))
    if spaces is None:
        return copies.Unpickler(file, arrays, load) if load else pickle.Unpickler(file, buffers=arrays)
    return _SharingUnpickler(file, arrays, load, spaces, is_value=False)


def hold_values(
    used: Sequence[str], values: list[buffers.Source], spaces: dict[object, Any], id: str
) -> None:
    """`id` is the task's. The caller must `drop_values` once the arguments are loaded."""
    if values:
        takers = [(id, maker, place) for place, maker in enumerate(used)]
        loaded = [load_value(value, spaces, taker) for value, taker in zip(values, takers, strict=True)]
        _values.update(enumerate(loaded))
        # The rows of formats 11 and 12 name them by id.
        _values.update(zip(used, loaded))
        values.clear()


drop_values = _values.clear


def _value_of(task: str | int) -> Any:
    return _values[task]


class _SharingUnpickler(copies.Unpickler):
    """Gives the functions of each module the globals in `spaces`. They come from several pickles, if tasks' values do.

    A lambda or an inner function in a value keeps its own, and a value changes no global that is there.
    """

    def __init__(
        self,
        file: io.BytesIO,
        arrays: Iterable[memoryview],
        load: copies.Load | None,
        spaces: dict[object, Any],
        is_value: bool,
    ) -> None:
        super().__init__(file, arrays, load)
        self._sharing, self._is_value = _Sharing(spaces, is_value), is_value

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name == _MAKE_FUNCTION:
            return functools.partial(self._sharing.make_function, found)
        if name == "_function_setstate" and self._is_value:
            return functools.partial(_fill_in_function, found)
        return found


class _Sharing:
    """It is apart from its unpickler, whose memo holds it. A cycle would keep that memo, and with it what `imported` counts."""

    def __init__(self, spaces: dict[object, Any], is_value: bool) -> None:
        self._spaces, self._is_value = spaces, is_value
        # The first globals of each module in this pickle. Any others were made by `exec`, and only bear its name.
        self._first: dict[object, Any] = {}

    def make_function(self, make: Any, code: CodeType, space: dict[str, Any], *rest: Any) -> Any:
        key = name, file = space.get("__name__"), space.get("__file__")
        if (
            name is None
            or MADE_BY_EXEC in space
            or "__spec__" in space
            and space is getattr(sys.modules.get(name), "__dict__", None)
            or file is not None
            and code.co_filename not in (file, NO_FILE)
            or self._first.setdefault(key, space) is not space
        ):
            return make(code, space, *rest)
        if not self._is_value:
            self._spaces.setdefault(key, (space, code.co_filename))
        elif key in self._spaces and code.co_name != "<lambda>" and not code.co_flags & inspect.CO_NESTED:
            shared, source = self._spaces[key]
            if file is not None or code.co_filename == source or not code.co_filename.startswith("<"):
                space = shared
        return make(code, space, *rest)


def _fill_in_function(fill: Any, function: FunctionType, state: Any) -> None:
    """A default that is one of the function's globals, as a sentinel is, gives way together with that global."""
    present = dict(function.__globals__)
    brought = state[1]["__globals__"].items()
    kept = {id(it): present[name] for name, it in brought if name in present and type(it) not in _INTERNED}
    fill(function, state)
    function.__globals__.update(present)
    if defaults := function.__defaults__:
        function.__defaults__ = tuple(kept.get(id(it), it) for it in defaults)
    if named := function.__kwdefaults__:
        function.__kwdefaults__ = {name: kept.get(id(it), it) for name, it in named.items()}


def load_value(
    source: buffers.Source | None,
    spaces: dict[object, Any] | None = None,
    taker: tuple[str, str, int] | None = None,
) -> Any:
    """See `randomness.adopt` for `taker`."""
    if not source:
        return None
    if source == _native.RELEASED:
        raise Error(
            "the result has been freed, since it was used and its future was dropped; "
            "keep the future, or give the executor a name"
        )
    if type(source) is bytes and source[0] and source[-1:] != HAS_GENERATORS and copies.MARK not in source:
        return pickle.loads(source)
    pickled, arrays = buffers.unpack(source)
    if copies.MARK in pickled:
        with copies.lock, copies.Load(is_value=True) as load:
            shared = {} if spaces is None else spaces
            unpickler: Any = _SharingUnpickler(io.BytesIO(pickled), arrays, load, shared, is_value=True)
            value = unpickler.load()
    else:
        value = (unpickler := pickle.Unpickler(io.BytesIO(pickled), buffers=arrays)).load()
    if pickled.endswith(HAS_GENERATORS):
        randomness.adopt(unpickler.load(), taker)
    return value
