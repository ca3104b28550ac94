"""Writes calls and results as bytes. `unpickling` reads them.

A call is one cloudpickle of its function and arguments, so an object that they share is still one object in the task.
The bytes are cut after the function, and around each large string. Calls can then share those pieces.
Large arrays travel beside the pickle: see `buffers`.
"""

from __future__ import annotations

import contextlib
import copyreg
import functools
import io
import pickle
import sys
from collections.abc import Callable
from dataclasses import dataclass
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import IO, Any

import cloudpickle

from . import buffers, classes, copies, decorators, definitions, imported, randomness

# Stored pickles look these up in this module.
from .old_calls import _branched, _part_of_state  # noqa: F401
from .unpickling import HAS_GENERATORS, VERSION, _part_of_function, _value_of

# These share nothing with a function.
PLAIN = copies.PLAIN
_DEFINITIONS = FunctionType, type, ModuleType
# A function and its arguments can both hold one of these, and still be pickled apart.
_UNCHANGING = *_DEFINITIONS, BuiltinFunctionType, CodeType, str, bytes, tuple, frozenset
_PROTOCOL = 5
# pickle gathers small items into frames of about this size, and writes each larger one by itself.
_FRAME_BYTES = 64 << 10
_MOST_PIECES = 128
# What an exception's constructor may assign, and `args` then lacks.
_FIELDS = {
    OSError: ("errno", "strerror", "filename", "filename2"),
    SyntaxError: ("msg", "filename", "lineno", "offset", "text", "end_lineno", "end_offset"),
}

# Gives the reduction that takes an object's place, or `None`.
StandIn = Callable[[object], Any]
# The pieces of a call's function or arguments, its large arrays, and the generators that need labels: see `randomness`.
# If there are any such, the pieces end with a list of them.
Part = tuple[list[bytes], list[bytes], list[object]]


class _Pieces:
    """A file for a pickler, which keeps each large string apart from the bytes around it."""

    def __init__(self) -> None:
        self._pieces: list[bytes] = []
        self._last: list[bytes] = []
        self.arrays: list[bytes] = []

    def keeps_in_pickle(self, buffer: pickle.PickleBuffer) -> bool:
        if is_apart := len(self.arrays) < _MOST_PIECES and buffers.goes_apart(buffer):
            self.arrays.append(bytes(buffer.raw()))
        return not is_apart

    def write(self, data: Any) -> None:
        if type(data) is not bytes:
            data = bytes(data.raw() if type(data) is pickle.PickleBuffer else data)
        if len(data) >= _FRAME_BYTES and not _is_frame(data) and len(self._pieces) < _MOST_PIECES:
            self._pieces += b"".join(self._last), data
            self._last = []
        else:
            self._last.append(data)

    def replace_stop(self, opcode: bytes) -> None:
        """A pickle's last frame ends with its `STOP`, so it keeps its length."""
        last = self._last if self._last else self._pieces
        last[-1] = last[-1][:-1] + opcode

    def take(self) -> list[bytes]:
        pieces = [*self._pieces, b"".join(self._last)]
        self._pieces, self._last = [], []
        return pieces


def _is_frame(data: bytes) -> bool:
    """A wrong answer only moves a cut."""
    starts = pickle.FRAME, pickle.PROTO + b"\5" + pickle.FRAME
    return data.startswith(starts) and len(data) < 3 * _FRAME_BYTES


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    _generator_types: tuple[type, ...] = ()
    _sentinels: frozenset[int] = frozenset()

    def __init__(self, file: object, stand_in: StandIn | None = None, buffer_callback: Any = None) -> None:
        super().__init__(file, _PROTOCOL, buffer_callback)
        self._stand_in = stand_in
        # The outermost generator of each random stream that has been met.
        self.generators: dict[object, object] = {}
        # What another pickler has met in the call's function, by `id`, each with its place in the memo.
        self._definitions: dict[int, tuple[int, object]] = {}

    def _find_generator_types(self) -> tuple[type, ...]:
        self._generator_types = randomness.generator_types()
        return self._generator_types

    def reducer_override(self, item: Any) -> Any:
        if id(item) in definitions.BUILDERS:
            return NotImplemented
        kind = type(item)
        if kind is FunctionType or issubclass(kind, type):
            if kind is not FunctionType:
                if known := self._definitions.get(id(item)):
                    return (
                        _Reference(known[0]).__reduce__() if classes.travels(item) else classes.reduce(item)
                    )
                reduced = classes.reduce(item)
            elif item.__module__ != "__main__" and cloudpickle.cloudpickle._should_pickle_by_reference(item):
                reduced = NotImplemented
            else:
                reduced = decorators.reduce(item) or definitions.reduce_function(self, item)
            # What is sent by name needs no reference.
            if reduced is not NotImplemented and (known := self._definitions.get(id(item))):
                return _Reference(known[0]).__reduce__()
            return reduced
        if reduce := definitions.REDUCERS.get(kind):
            return reduce(item)
        if kind in decorators.TYPES:
            return decorators.reduce(item) or NotImplemented
        if self._stand_in and (reduced := self._stand_in(item)):
            return reduced
        if issubclass(kind, io.TextIOWrapper):
            return _reduce_text_file(item)
        if issubclass(kind, self._generator_types or self._find_generator_types()):
            if reference := randomness.reference_to(item):
                return reference
            self.generators.setdefault(randomness.stream_of(item), item)
        elif issubclass(kind, BaseException) and (reduced := _reduce_exception(item)):
            return reduced
        if kind is object or id(item) in self._sentinels:
            return self._reduce_sentinel(item)
        return NotImplemented

    def note_globals(self, space: object, items: dict[str, object]) -> None:
        """Those of a script's function, before they are pickled. `space` loads as all its globals."""

    def _reduce_sentinel(self, item: object) -> Any:
        return NotImplemented

    def dump_generators(self, passed: object) -> list[object]:
        """Lists the generators that it has met, but for those in the data of `passed`."""
        if not self.generators:
            return []
        (data := _DataPickler(io.BytesIO(), self._stand_in, lambda _: False)).dump(passed)
        own = [it for stream, it in self.generators.items() if stream not in data.generators]
        if own := randomness.bundled(own):
            self.dump(own)
        return own


class _DataPickler(_Pickler):
    """Meets only data, and nothing that belongs to a function, a class or a module."""

    def persistent_id(self, item: object) -> int | None:
        return 0 if isinstance(item, _DEFINITIONS) else None


class _PlainPickler(_Pickler):
    """Leaves code to cloudpickle."""

    def reducer_override(self, item: Any) -> Any:
        return NotImplemented if type(item) is CodeType else super().reducer_override(item)


@dataclass
class _Reference:
    """Loads as the object at this place in the memo of the function's pickle."""

    place: int

    def __reduce__(self) -> Any:
        return _part_of_function, (self.place,)


class CallPickler(_Pickler):
    """Pickles one call: first its function, and then its arguments, which refer to what the function has brought."""

    def __init__(self) -> None:
        super().__init__(file := _Pieces(), None, file.keeps_in_pickle)
        self._file = file
        # The globals that a module has too, by `id`, and the steps that tell the task so.
        self._imported: set[int] = set()
        self._steps: list[classes.Step] = []

    def note_globals(self, space: object, items: dict[str, object]) -> None:
        for home, name in imported.homes_of(items):
            if imported.is_sentinel(item := items[name]):
                self._sentinels |= {id(item)}
            if id(item) not in self._imported:
                self._imported.add(id(item))
                self._steps.append(imported.naming(space, home, name))

    def _reduce_sentinel(self, item: object) -> Any:
        return imported.reduce_sentinel(item)

    def function(self, function: Callable[..., object], stand_in: StandIn) -> Part:
        passed = (function.args, function.keywords) if isinstance(function, functools.partial) else None
        self._file.write(VERSION)
        return self._part(function, passed, stand_in)

    def arguments(self, arguments: object, stand_in: StandIn) -> Part:
        return self._part(arguments, arguments, stand_in)

    @functools.cached_property
    def _met(self) -> dict[int, tuple[int, object]]:
        return self.memo.copy()  # type: ignore[no-any-return]

    def arguments_apart(self, arguments: object, stand_in: StandIn) -> Part | None:
        """Pickles the arguments of one of many calls, and leaves this pickler as it is, so a large function costs nothing.

        They refer to the function's code and modules' globals. `None` means that they hold some of its data too,
        which may have changed since. They must then be pickled together with it.
        """
        met, pickler = self._met, CallPickler()
        scopes = self.globals_ref.items()
        pickler.globals_ref = {key: _Reference(met[id(it)][0]) for key, it in scopes if id(it) in met}
        pickler._definitions = met
        part = pickler.arguments(arguments, stand_in)
        if not (common := met.keys() & pickler.memo.copy().keys()):
            return part
        unchanging = (*_UNCHANGING, numpy.dtype) if (numpy := sys.modules.get("numpy")) else _UNCHANGING
        return part if all(isinstance(met[key][1], unchanging) for key in common) else None

    def _part(self, item: object, passed: object, stand_in: StandIn) -> Part:
        self._stand_in, self.generators = stand_in, {}
        self.dump(item)
        if self._steps:
            self._dump_steps()
        own = self.dump_generators(passed)
        arrays, self._file.arrays = self._file.arrays, []
        return self._file.take(), arrays, own

    def _dump_steps(self) -> None:
        """They go before the end of the pickle that has just been written, when all its objects are whole."""
        self._file.replace_stop(pickle.MARK)
        self.dump(self._steps)
        self._file.replace_stop(pickle.POP_MARK)
        self._file.write(pickle.STOP)
        self._steps = []


def dump_plain(arguments: object) -> Part:
    """For arguments that are all `PLAIN`. cloudpickle takes several times as long as pickle to get started."""
    if len(pickled := pickle.dumps(arguments, _PROTOCOL)) < _FRAME_BYTES:
        return [pickled], [], []
    pickle.dump(arguments, file := _Pieces(), _PROTOCOL)
    return file.take(), [], []


def dump_value(value: object, open_file: Callable[[], IO[bytes] | None] = lambda: None) -> bytes | int:
    """See `buffers.Packer`."""
    if value is None:
        return b""
    packer = buffers.Packer(open_file)
    if type(value) in PLAIN:
        return packer.finish(pickle.dumps(value, _PROTOCOL))
    return packer.finish(_dump_with_generators(_Pickler, value, packer.keeps_in_pickle))


def _dump_with_generators(kind: type[_Pickler], value: object, buffer_callback: Any = None) -> bytes:
    (pickler := kind(file := io.BytesIO(), None, buffer_callback)).dump(value)
    if pickler.dump_generators(value):
        file.write(HAS_GENERATORS)
    return file.getvalue()


def dump_in_one_pickle(value: object) -> bytes:
    """A value as formats before 14 have it. Until `tablestack upgrade`, a worker or a program of theirs may load it."""
    return b"" if value is None else _dump_with_generators(_PlainPickler, value)


def stand_in_for_task(position: int) -> Any:
    """It names a place in `Call.used`, so that the arguments' bytes do not depend on made-up ids."""
    return _value_of, (position,)


def _reduce_text_file(file: io.TextIOWrapper) -> Any:
    """cloudpickle would send a copy of the text, to which writes are lost. pickle itself refuses binary files."""
    if any(file is it for it in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)):
        with contextlib.suppress(OSError, ValueError):
            if name := {1: "stdout", 2: "stderr"}.get(file.fileno()):
                return getattr, (sys, name)
    raise TypeError(
        f"cannot pickle the file {file!r}; send its name or its text, and open it where it is used"
    )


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
