"""Functions, arguments and results as bytes.

cloudpickle can send what a worker could not import, such as a lambda, but takes several times as long as
pickle to get started. So plain data goes by pickle.

Nothing is remembered here. A function travels with its globals, its classes and even whole modules, and
nobody can tell whether those have changed without pickling it again.
"""

from __future__ import annotations

import contextlib
import copyreg
import functools
import io
import pickle
import sys
import threading
from collections.abc import Callable, Sequence
from types import FunctionType, ModuleType
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS, _DYNAMIC_CLASS_TRACKER_BY_ID

from . import randomness
from .errors import Error

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
# Pickled bytecode runs only on the version of Python that made it.
_VERSION = bytes(sys.version_info[:2])
_PROTOCOL = 5
# pickle gathers small items into frames of about this size.
_FRAME_BYTES = 64 << 10
_MOST_PIECES = 128
# The function with which cloudpickle fills in a class that has travelled by value.
_FILL_CLASS = "_class_setstate"

# Held while a value's classes are being made, so that no other value takes half of one for whole.
_making_classes = threading.RLock()
# Those of the arguments that are being loaded. An interpreter runs one task at a time.
_values: dict[str, Any] = {}
# The labels for the random generators of the function, or the arguments, that are being loaded.
_labels: list[bytes] = []


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Whatever `task_of` names a task for is left out, to be replaced by that task's value."""

    def __init__(self, task_of: Callable[[object], str | None] | None = None, file: Any = None) -> None:
        self._file: io.BytesIO = file or io.BytesIO()
        super().__init__(self._file, _PROTOCOL)
        self._task_of, self._generator_types = task_of, randomness.generator_types()
        # The outermost generator of each random stream that has been met.
        self.generators: dict[object, object] = {}

    def dumps(self, item: object) -> bytes:
        self.dump(item)
        return self._file.getvalue()

    def reducer_override(self, item: object) -> Any:
        if self._task_of and (id := self._task_of(item)) is not None:
            return _value_of, (id,)
        if issubclass(type(item), self._generator_types):
            if reference := randomness.reference_to(item):
                return reference
            self.generators.setdefault(randomness.stream_of(item), item)
        elif issubclass(type(item), BaseException) and (reduced := _reduce_exception(item)):
            return reduced
        return super().reducer_override(item)


class _PoolsPickler(_Pickler):
    """Meets only what a process pool would copy. A pool sends functions, classes and modules by name."""

    def persistent_id(self, item: object) -> int | None:
        return 0 if isinstance(item, (FunctionType, type, ModuleType)) else None


class _Carrier:
    """Loads as `item`, once the copies of `generators` within it are on their own streams."""

    def __init__(self, item: object, generators: list[object]) -> None:
        self._parts = item, generators

    def __reduce__(self) -> Any:
        return _branched, self._parts


def _branched(item: object, generators: list[object]) -> object:
    for generator, label in zip(generators, _labels, strict=True):
        randomness.branch(generator, label)
    return item


def dump_part(
    item: object, task_of: Callable[[object], str | None] | None = None, *, is_function: bool = False
) -> tuple[bytes, list[object]]:
    """Pickles a call's function or arguments. Also returns the generators that need labels: see `randomness`."""
    pickled = (pickler := _Pickler(task_of)).dumps(item)
    if not pickler.generators:
        return pickled, []
    passed = item
    if is_function:
        passed = (item.args, item.keywords) if isinstance(item, functools.partial) else None
    (pools := _PoolsPickler(task_of)).dump(passed)
    carried = randomness.bundled(
        [generator for stream, generator in pickler.generators.items() if stream not in pools.generators]
    )
    return _Pickler(task_of).dumps(_Carrier(item, carried)) if carried else pickled, carried


class _Pieces:
    """A file for a pickler, which writes each large string or array by itself. Those stay apart from the rest."""

    def __init__(self) -> None:
        self.pieces: list[list[bytes]] = []

    def write(self, data: Any) -> None:
        data = bytes(data.raw() if isinstance(data, pickle.PickleBuffer) else data)
        is_frame = (
            data.startswith((pickle.FRAME, pickle.PROTO + b"\5" + pickle.FRAME))
            and len(data) < 3 * _FRAME_BYTES
        )
        if len(data) >= _FRAME_BYTES and not is_frame and len(self.pieces) < _MOST_PIECES:
            self.pieces += [data], []
        else:
            self.pieces[-1].append(data)


def dump_in_pieces(
    arguments: list[tuple[int, str | None, object]], task_of: Callable[[object], str | None]
) -> list[bytes] | None:
    """Pickles arguments, with their positions and names, so that what calls have in common gives equal pieces.

    One pickler takes them in turn, so an object that is in two of them is still one. This returns `None` if they
    hold a random generator that needs a label.
    """
    pickler = _Pickler(task_of, file := _Pieces())
    for argument in arguments:
        if len(file.pieces) < _MOST_PIECES:
            file.pieces.append([])
        pickler.dump(argument)
    if pickler.generators:
        (pools := _PoolsPickler(task_of)).dump(arguments)
        if pickler.generators.keys() - pools.generators.keys():
            return None
    return [b"".join(piece) for piece in file.pieces]


def _load_pieces(pickled: bytes) -> tuple[list[Any], dict[str, Any]]:
    unpickler, found = pickle.Unpickler(file := io.BytesIO(pickled)), []
    while file.tell() < len(pickled):
        found.append(unpickler.load())
    ordered = sorted(found, key=lambda argument: argument[0])
    return [value for _, name, value in ordered if name is None], {
        name: value for _, name, value in ordered if name is not None
    }


def _reduce_exception(error: Any) -> Any:
    """pickle calls an exception's class with its `args`, which is wrong if the constructor has made a message of them."""
    kind = type(error)
    has_own_way = kind in copyreg.dispatch_table or _is_python(kind.__reduce__, kind.__reduce_ex__)
    if has_own_way or not _is_python(kind.__init__, kind.__new__):
        return None
    base = next(base for base in kind.__mro__ if base.__module__ == "builtins")
    if kind.__reduce__ is not base.__reduce__:
        return None
    _, args, *state = error.__reduce__()
    slots = {name: getattr(error, name) for name in copyreg._slotnames(kind) if hasattr(error, name)}  # type: ignore[attr-defined]
    return _exception, (kind, base, args), dict(*state, **slots)


def _is_python(*methods: object) -> bool:
    return any(isinstance(method, FunctionType) for method in methods)


def _exception(kind: type, base: Any, args: tuple[object, ...]) -> Any:
    error = base.__new__(kind, *args)
    # The class may never have called its base's constructor.
    with contextlib.suppress(TypeError):
        base.__init__(error, *args)
    return error


def dump_value(value: object) -> bytes:
    if value is None:
        return b""
    return pickle.dumps(value, _PROTOCOL) if type(value) in PLAIN else _Pickler().dumps(value)


class _ValueUnpickler(pickle.Unpickler):
    """A class that returns with a value is the one that was sent. cloudpickle would set it back to what it was then."""

    def __init__(self, pickled: bytes) -> None:
        super().__init__(io.BytesIO(pickled))
        self._known = {known() for known in _DYNAMIC_CLASS_TRACKER_BY_CLASS.keyrefs()}

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name == _FILL_CLASS:
            return lambda kind, state: kind if kind in self._known else found(kind, state)
        return found


def load_value(pickled: bytes | None) -> Any:
    if not pickled:
        return None
    if _FILL_CLASS.encode() not in pickled:
        return pickle.loads(pickled)
    with _making_classes:
        return _ValueUnpickler(pickled).load()


def forget_classes() -> None:
    """Has the next task make its classes anew. It would get an earlier task's, with all that was added to them."""
    if _DYNAMIC_CLASS_TRACKER_BY_CLASS:
        _DYNAMIC_CLASS_TRACKER_BY_CLASS.clear()
        _DYNAMIC_CLASS_TRACKER_BY_ID.clear()


def dump_function(function: Callable[..., object]) -> tuple[bytes, list[object]]:
    pickled, generators = dump_part(function, is_function=True)
    return _VERSION + pickled, generators


def load_function(pickled: bytes, labels: Sequence[bytes]) -> Any:
    if pickled[:2] != _VERSION:
        versions = (*pickled[:2], *_VERSION, sys.executable)
        raise Error("it was sent by Python {}.{}, but the worker runs {}.{} ({})".format(*versions))
    _labels[:] = labels
    return pickle.loads(memoryview(pickled)[2:])


def load_arguments(
    pickled: bytes, values: dict[str, Any], labels: Sequence[bytes], is_in_pieces: bool
) -> Any:
    _labels[:] = labels
    _values.update(values)
    try:
        return _load_pieces(pickled) if is_in_pieces else pickle.loads(pickled)
    finally:
        _values.clear()


def _value_of(id: str) -> Any:
    return _values[id]
