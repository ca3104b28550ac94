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
import inspect
import io
import operator
import pickle
import re
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass
from types import CodeType, FunctionType, ModuleType
from typing import TYPE_CHECKING, Any

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_CLASS, _DYNAMIC_CLASS_TRACKER_BY_ID

from . import randomness
from .errors import Error

if TYPE_CHECKING:
    from .calls import Call

PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
# Pickled bytecode runs only on the version of Python that made it.
_VERSION = bytes(sys.version_info[:2])
_PROTOCOL = 5
# pickle gathers small items into frames of about this size.
_FRAME_BYTES = 64 << 10
_MOST_PIECES = 128
# The function with which cloudpickle fills in a class that has travelled by value.
_FILL_CLASS = "_class_setstate"
_MAKE_TYPE_VARIABLE = b"_make_typevar"
_MAKE_FUNCTION = "_make_function"
_ID_OF_CLASS = re.compile(pickle.SHORT_BINUNICODE + rb"\x20([0-9a-f]{32})")
# What an exception's constructor may assign, and `args` then lacks.
_FIELDS = {
    OSError: ("errno", "strerror", "filename", "filename2"),
    SyntaxError: ("msg", "filename", "lineno", "offset", "text", "end_lineno", "end_offset"),
}

# Gives the reduction that takes an object's place, or `None`.
StandIn = Callable[[object], Any]

# Held while a value's classes are being made, so that no other value takes half of one for whole.
_making_classes = threading.RLock()
# Those of the arguments that are being loaded. An interpreter runs one task at a time.
_values: dict[str | int, Any] = {}
_state: list[Any] = []
# The labels for the random generators of the function, or the arguments, that are being loaded.
_labels: list[bytes] = []


class Contents:
    """What a function's pickle shares with its arguments: code, and what a pool would copy with it.

    A pool does not send the values of globals, so an argument is a copy even if it is one of those.
    """

    def __init__(self, function: object, pickler: Any) -> None:
        self._function, self._pickler = function, pickler

    @functools.cached_property
    def _shared(self) -> list[object]:
        (pools := _PoolsPickler()).dump(self._function)
        shared = {id(it): it for it in self._pickler.definitions}
        if copied := pools.memo.copy():
            whole = self._pickler.memo.copy()
            shared |= {id(it): it for _, it in sorted(whole[key] for key in copied.keys() & whole.keys())}
        return list(shared.values())

    @functools.cached_property
    def references(self) -> bytes:
        """A pickle that goes on from the function's, and loads as the list of the shared objects."""
        return bytes(self._pickler.dumps(self._shared))

    @functools.cached_property
    def memo(self) -> Any:
        """It has only those, since it is copied for each call."""
        holder = pickle.Pickler(io.BytesIO())
        holder.memo = {id(it): (place, it) for place, it in enumerate(self._shared)}  # type: ignore[assignment,unused-ignore]
        return holder.memo

    def sequel(self, stand_in: StandIn) -> _Pickler:
        """A pickler that goes on from `references`, and so knows every object of the function's."""
        pickler, _ = _Pickler(stand_in), self.references
        pickler.memo, pickler.globals_ref = self._pickler.memo, dict(self._pickler.globals_ref)
        return pickler


class ModuleState:
    """What one call's arguments bring of the program's modules: the code that a pool would send by name, and globals.

    That is pickled with the function's own globals and not with the arguments, so a module has each of its objects once.
    """

    def __init__(self, contents: Contents) -> None:
        self.contents = contents
        self._parts: dict[int, tuple[_StatePart, object]] = {}
        # The data among the globals of lambdas and inner functions, by `id`, and which of it goes with the arguments.
        self.globals: dict[int, object] = {}
        self.passed: set[int] = set()
        # The functions, classes and modules among those globals.
        self.helpers: list[object] = []

    def cede_to(self, arguments: _Pickler, stand_in: StandIn) -> bool:
        """Gives up the globals that the arguments hold too, unless the function or named code does.

        Returns whether there were any, so that the arguments must be pickled again.
        """
        if (
            self.passed
            or not self.globals
            or not (both := self.globals.keys() & arguments.memo.copy().keys())
        ):
            return False
        named = self.contents.sequel(stand_in)
        named.dump([part.item for part, _ in self._parts.values() if type(part.item) is not _Scope])
        named.dump(self.helpers)
        kept = named.memo.copy()
        if not (both := both - kept.keys()):
            return False
        for key, value in self.globals.items():
            if key not in both and key not in kept:
                (pools := _PoolsPickler(stand_in)).dump(value)
                if not both.isdisjoint(pools.memo.copy()):
                    self.passed.add(key)
        self.passed |= both
        return True

    def part(self, item: object, key: object) -> _StatePart:
        """The arguments may be pickled more than once, and a `key` then gives the same part."""
        return self._parts.setdefault(id(key), (_StatePart(len(self._parts), item), key))[0]

    def dump(self, stand_in: StandIn) -> tuple[bytes, list[object]]:
        """Also returns the generators that need labels."""
        if not self._parts:
            return b"", []
        pickler = self.contents.sequel(stand_in)
        items = [part.item for part, _ in self._parts.values()]
        pickled = pickler.dumps(
            [pickler.scope_of(it.function, self.passed) if type(it) is _Scope else it for it in items]
        )
        generators = randomness.bundled(list(pickler.generators.values()))
        return pickled + pickler.dumps(generators), generators


@dataclass
class _StatePart:
    position: int
    item: Any

    def __reduce__(self) -> Any:
        return _part_of_state, (self.position,)


@dataclass
class _Scope:
    """Stands for a function's module, and the globals that it uses."""

    function: FunctionType


@dataclass
class _Item:
    whole: object
    position: int | str

    def __reduce__(self) -> Any:
        return operator.getitem, (self.whole, self.position)


@dataclass
class _Union:
    left: object
    right: object

    def __reduce__(self) -> Any:
        return operator.or_, (self.left, self.right)


def _borrows_its_name(item: object) -> bool:
    """Whether it is a closure that `functools.wraps` has named after a global which is something else."""
    if not isinstance(item, FunctionType) or not item.__closure__ or not hasattr(item, "__wrapped__"):
        return False
    return getattr(inspect.unwrap(item), "__globals__", {}).get(item.__qualname__, item) is not item


def _part_of_state(position: int) -> Any:
    return _state[position]


def _unpickler_with(shared: list[Any], file: _Parts) -> pickle.Unpickler:
    """The counterpart of `Contents.memo`. An unpickler's memo cannot be assigned, but any object can pass for a buffer."""
    unpickler = pickle.Unpickler(file, buffers=shared)
    file.go_to(
        (pickle.NEXT_BUFFER + pickle.MEMOIZE + pickle.POP) * len(shared) + pickle.NONE + pickle.STOP, 0
    )
    unpickler.load()
    return unpickler


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """With `after`, it pickles arguments, which refer to what they share with their function."""

    def __init__(
        self, stand_in: StandIn | None = None, file: Any = None, after: ModuleState | None = None
    ) -> None:
        self._file: io.BytesIO = file or io.BytesIO()
        super().__init__(self._file, _PROTOCOL)
        if after:
            self.memo = after.contents.memo
        self._after = after
        self._stand_in, self._generator_types = stand_in, randomness.generator_types()
        # The outermost generator of each random stream that has been met.
        self.generators: dict[object, object] = {}
        self.definitions: list[object] = []

    def dumps(self, item: object) -> bytes:
        self.dump(item)
        pickled = self._file.getvalue()
        self._file.truncate(self._file.seek(0))
        return pickled

    def reducer_override(self, item: object) -> Any:
        if self._stand_in and (reduced := self._stand_in(item)):
            return reduced
        if issubclass(type(item), (FunctionType, type, ModuleType)):
            self.definitions.append(item)
            if self._after:
                return self._reduce_definition(item, self._after)
        elif issubclass(type(item), self._generator_types):
            if reference := randomness.reference_to(item):
                return reference
            self.generators.setdefault(randomness.stream_of(item), item)
        elif issubclass(type(item), BaseException) and (reduced := _reduce_exception(item)):
            return reduced
        return super().reducer_override(item)

    def _reduce_definition(self, item: Any, state: ModuleState) -> Any:
        if (reduced := super().reducer_override(item)) is NotImplemented or item.__module__ == "builtins":
            return reduced
        if "<" not in item.__qualname__ and not _borrows_its_name(item):
            return state.part(item, item).__reduce__()
        if not isinstance(item, FunctionType):
            return reduced
        # The closure of a lambda or an inner function is data, which other arguments may share.
        make, (code, _, *rest), (attributes, slots), *setting = reduced
        scope = state.part(_Scope(item), item)
        used = slots["__globals__"]
        for value in used.values():
            if issubclass(type(value), (FunctionType, type, ModuleType)):
                state.helpers.append(value)
            elif type(value) not in PLAIN:
                state.globals[id(value)] = value
        passed = {name: value for name, value in used.items() if id(value) in state.passed}
        # A default that is one of those globals stays that object.
        kept = {
            id(value): _Item(_Item(scope, 1), name)
            for name, value in used.items()
            if id(value) in state.globals and name not in passed
        }
        if defaults := slots["__defaults__"]:
            slots["__defaults__"] = tuple(kept.get(id(it), it) for it in defaults)
        if defaults := slots["__kwdefaults__"]:
            slots["__kwdefaults__"] = {name: kept.get(id(it), it) for name, it in defaults.items()}
        return (
            make,
            (code, _Item(scope, 0), *rest),
            (attributes, slots | {"__globals__": _Union(_Item(scope, 1), passed)}),
            *setting,
        )

    def scope_of(self, function: FunctionType, passed: set[int]) -> tuple[object, object]:
        _, (_, space, *_), (_, slots), *_ = super().reducer_override(function)
        return space, {name: value for name, value in slots["__globals__"].items() if id(value) not in passed}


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


def _branched(item: object, generators: list[object]) -> Any:
    for generator, label in zip(generators, _labels, strict=True):
        randomness.branch(generator, label)
    return item


def _dump_part(
    item: object, passed: object, stand_in: StandIn, after: ModuleState | None
) -> tuple[bytes, list[object], _Pickler]:
    """Pickles a call's function or arguments. Also returns the generators that need labels: see `randomness`."""
    pickled = (pickler := _Pickler(stand_in, after=after)).dumps(item)
    if after and after.cede_to(pickler, stand_in):
        pickled = (pickler := _Pickler(stand_in, after=after)).dumps(item)
    if not pickler.generators:
        return pickled, [], pickler
    (pools := _PoolsPickler(stand_in)).dump(passed)
    carried = randomness.bundled(
        [generator for stream, generator in pickler.generators.items() if stream not in pools.generators]
    )
    if carried:
        pickled = (pickler := _Pickler(stand_in, after=after)).dumps(_Carrier(item, carried))
    return pickled, carried, pickler


def dump_function(
    function: Callable[..., object], task_id: type
) -> tuple[bytes, list[object], Contents | None]:
    """A function that holds a `task_id` shares nothing with its arguments, where that would become a value."""
    ids: list[object] = []
    passed = (function.args, function.keywords) if isinstance(function, functools.partial) else None
    pickled, generators, pickler = _dump_part(
        function, passed, lambda item: ids.append(item) if type(item) is task_id else None, None
    )
    return _VERSION + pickled, generators, None if ids else Contents(function, pickler)


def dump_arguments(
    arguments: object, stand_in: StandIn, after: ModuleState | None
) -> tuple[bytes, list[object]]:
    return _dump_part(arguments, arguments, stand_in, after)[:2]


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
    arguments: list[tuple[int, str | None, object]], stand_in: StandIn, after: ModuleState | None
) -> list[bytes] | None:
    """Pickles arguments, with their positions and names, so that what calls have in common gives equal pieces.

    One pickler takes them in turn, so an object that is in two of them is still one. This returns `None` if they
    hold a random generator that needs a label.
    """
    pickler = _Pickler(stand_in, file := _Pieces(), after)
    for argument in arguments:
        if len(file.pieces) < _MOST_PIECES:
            file.pieces.append([])
        pickler.dump(argument)
    if after and after.cede_to(pickler, stand_in):
        return dump_in_pieces(arguments, stand_in, after)
    if pickler.generators:
        (pools := _PoolsPickler(stand_in)).dump(arguments)
        if pickler.generators.keys() - pools.generators.keys():
            return None
    return [b"".join(piece) for piece in file.pieces]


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
    for owner, names in _FIELDS.items():
        if issubclass(kind, owner):
            fields = {
                name: vars(owner)[name].__get__(error)
                for name in names
                if getattr(kind, name) is vars(owner)[name]
            }
            slots |= {name: value for name, value in fields.items() if value is not None}
    if base.__name__.endswith("ExceptionGroup"):
        args, slots["args"] = (error.message, error.exceptions), error.args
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


class _SharingUnpickler(pickle.Unpickler):
    """Gives the functions of each module the globals in `spaces`. They come from several pickles, if tasks' values do.

    A lambda or an inner function in a value keeps its own, and a value changes no global that is there.
    """

    def __init__(self, file: io.BytesIO, spaces: dict[object, Any], is_value: bool) -> None:
        super().__init__(file)
        self._spaces, self._is_value = spaces, is_value
        # The first globals of each module in this pickle. Any others were made by `exec`, and only bear its name.
        self._first: dict[object, Any] = {}

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name == _MAKE_FUNCTION:
            return functools.partial(self._make_function, found)
        if name == "_function_setstate" and self._is_value:
            return functools.partial(_fill_in_function, found)
        return found

    def _make_function(self, make: Any, code: CodeType, space: dict[str, Any], *rest: Any) -> Any:
        key = name, file = space.get("__name__"), space.get("__file__")
        if (
            name is None
            or file not in (None, code.co_filename)
            or self._first.setdefault(key, space) is not space
        ):
            return make(code, space, *rest)
        if not self._is_value:
            self._spaces.setdefault(key, (space, code.co_filename))
        elif key in self._spaces and code.co_name != "<lambda>" and not code.co_flags & inspect.CO_NESTED:
            shared, source = self._spaces[key]
            if code.co_filename == source or not code.co_filename.startswith("<"):
                space = shared
        return make(code, space, *rest)


def _fill_in_function(fill: Any, function: FunctionType, state: Any) -> None:
    present = dict(function.__globals__)
    fill(function, state)
    function.__globals__.update(present)


class _ValueUnpickler(_SharingUnpickler):
    """A class that returns with a value is the one that was sent. cloudpickle would set it back to what it was then."""

    def __init__(self, pickled: bytes, spaces: dict[object, Any]) -> None:
        super().__init__(io.BytesIO(pickled), spaces, is_value=True)
        self._known = {known() for known in _DYNAMIC_CLASS_TRACKER_BY_CLASS.keyrefs()}

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if name == _FILL_CLASS:
            return lambda kind, state: kind if kind in self._known else found(kind, state)
        return found


def load_value(pickled: bytes | None, spaces: dict[object, Any] | None = None) -> Any:
    if not pickled:
        return None
    if _FILL_CLASS.encode() not in pickled:
        return pickle.loads(pickled)
    with _making_classes:
        return _ValueUnpickler(pickled, {} if spaces is None else spaces).load()


def forget_classes() -> None:
    """Has the next task make its classes anew. It would get an earlier task's, with all that was added to them."""
    if _DYNAMIC_CLASS_TRACKER_BY_CLASS:
        _DYNAMIC_CLASS_TRACKER_BY_CLASS.clear()
        _DYNAMIC_CLASS_TRACKER_BY_ID.clear()


def load_call(
    call: Call, function: bytes, references: bytes, state: bytes, arguments: bytes, values: list[bytes]
) -> tuple[Any, Any, Any]:
    """Returns the function, and its arguments by position and by name. It empties `values`, which are those of `call.used`."""
    if function[:2] != _VERSION:
        versions = (*function[:2], *_VERSION, sys.executable)
        raise Error("it was sent by Python {}.{}, but the worker runs {}.{} ({})".format(*versions))
    spaces: dict[object, Any] = {}
    unpickler = (
        _SharingUnpickler(file := _Parts(), spaces, False) if values else pickle.Unpickler(file := _Parts())
    )
    file.go_to(function, len(_VERSION))
    _labels[:] = call.function_labels
    loaded = unpickler.load()
    file.go_to(references, 0)
    shared = unpickler.load() if references else []
    try:
        _values.update(enumerate(load_value(value, spaces) for value in values))
        # The rows of 0.2 name them by id.
        _values.update(zip(call.used, list(_values.values())))
        values.clear()
        if state:
            file.go_to(state, 0)
            _labels[:] = call.state_labels
            _state[:] = _branched(unpickler.load(), unpickler.load())
        unpickler = _unpickler_with(shared, file)
        _labels[:] = call.argument_labels
        file.go_to(arguments, 0)
        if not call.is_in_pieces:
            return loaded, *unpickler.load()
        found = []
        while file.tell() < len(arguments):
            found.append(unpickler.load())
    finally:
        _values.clear()
        _state.clear()
    found.sort(key=lambda argument: argument[0])
    named = {name: value for _, name, value in found if name is not None}
    return loaded, [value for _, name, value in found if name is None], named


class _Parts(io.BytesIO):
    """One file for an unpickler, over one pickle after another. It copies none."""

    def go_to(self, pickled: bytes, start: int) -> None:
        super().__init__(pickled)
        self.seek(start)


def stand_in_for_task(position: int) -> Any:
    """It names a place in `Call.used`, so that the arguments' bytes do not depend on made-up ids."""
    return _value_of, (position,)


def _value_of(task: str | int) -> Any:
    return _values[task]


def without_ids_of_classes(pickled: bytes) -> bytes:
    """cloudpickle draws an id for each class or type variable that travels by value, anew in each program."""
    if not _DYNAMIC_CLASS_TRACKER_BY_ID or (
        _FILL_CLASS.encode() not in pickled and _MAKE_TYPE_VARIABLE not in pickled
    ):
        return pickled
    return _ID_OF_CLASS.sub(
        lambda it: b"" if it[1].decode() in _DYNAMIC_CLASS_TRACKER_BY_ID else it[0], pickled
    )
