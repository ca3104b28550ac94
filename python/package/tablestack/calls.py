"""Turning a call into a task. Programs and running tasks do it alike.

The function is saved as one of the job's *constants*, which an interpreter fetches once. Small arguments
go in the task's row, and large ones in constants too, cut into pieces that calls can share. An argument that
stands for another task makes this one wait for it, and is replaced by its value.
"""

from __future__ import annotations

import functools
import json
import operator
import pickle
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol

from . import _native, own_modules, pickling, randomness

if TYPE_CHECKING:
    from .futures import Future

# Rows are kept in memory, and constants on disk.
_ROW_BYTES = 4096
_REFERENCES_BYTES = 128
# Arguments of this size are worth cutting into pieces.
_SHARED_BYTES = 16 << 10
# How many constants are remembered as sent. To send one again is only a waste.
_REMEMBERED = 65536
_MADE_UP_END = re.compile(r"//[0-9]+\Z")

Leftovers = Literal["wait", "kill"]
# The tasks among a call's arguments, each with its position here and its origin.
_Used = dict[str, tuple[int, bytes]]


def made_up_id(stem: str, number: int) -> str:
    """No id of a user's ends like this. One that equalled it would make the task a repeat, which does not run."""
    return f"{stem}//{number}"


@dataclass(frozen=True)
class TaskId:
    """Stands for a task of the same job, wherever a future could."""

    id: str
    # Whether `spawn` gave it, so that the task is on its way once its parent is done.
    _was_spawned: bool = field(default=False, compare=False, repr=False)
    _origin: bytes | None = field(default=None, compare=False, repr=False)


def origin_of(task: Future[Any] | TaskId) -> bytes:
    """What tells a task from others in any program: its chosen id, or else a digest of the bytes of its call."""
    return task._origin if task._origin and _MADE_UP_END.search(task.id) else task.id.encode()


class Function(NamedTuple):
    constant: bytes
    # A digest that is the same in each run of a program.
    origin: bytes
    generators: list[object]
    modules: bytes
    # What the arguments refer to, instead of bringing a second copy.
    contents: pickling.Contents | None


class Call(NamedTuple):
    """What a task's row holds, as a plain tuple. Rows outlive releases, so a new field goes last and has a default."""

    function: bytes
    # Whether `arguments` is the id of a constant.
    is_large: bool
    arguments: bytes
    # The tasks whose values are among the arguments.
    used: tuple[str, ...]
    reads: list[str]
    kills_leftovers: bool = False
    function_labels: Sequence[bytes] = ()
    argument_labels: Sequence[bytes] = ()
    # The id of the constant with the submitter's own modules, if it has any.
    modules: bytes = b""
    # Whether the arguments are a pickled list of pieces, each as its bytes or as a tuple of a constant's id.
    is_in_pieces: bool = False
    # See `pickling.Contents.references`. It comes as its bytes, or as a tuple of a constant's id.
    references: bytes | tuple[bytes] = b""
    # See `pickling.ModuleState`. It comes likewise.
    state: bytes | tuple[bytes] = b""
    state_labels: Sequence[bytes] = ()


class Options:
    """How a task is to be run. `Job.options` explains each."""

    def __init__(
        self,
        id: str | None = None,
        after: Iterable[Future[Any] | TaskId] = (),
        slots: int = 1,
        priority: int = 0,
        retries: int = 0,
        reads: Iterable[str] = (),
        leftovers: Leftovers = "wait",
        memory_mb: int | None = None,
        max_memory_mb: int | None = None,
        resources: Mapping[str, int] | None = None,
        labels: Iterable[str] = (),
        temporary: Iterable[str] = (),
    ) -> None:
        if leftovers not in ("wait", "kill"):
            raise ValueError(f'`leftovers` is "wait" or "kill", and not {leftovers!r}')
        if isinstance(reads, str):
            raise TypeError("`reads` is a list of paths")
        if isinstance(temporary, str):
            raise TypeError("`temporary` is a list of paths")
        if isinstance(labels, str):
            raise TypeError("`labels` is a list of names")
        if id is not None and _MADE_UP_END.search(id):
            raise ValueError(f"{id!r} ends in // and a number, as only the ids that are made up may")
        self.id, self.after, self.reads = id, list(after), list(reads)
        self.leftovers = leftovers
        of_worker = "{}"
        if memory_mb is not None or max_memory_mb is not None or resources or labels:
            memory = {"memory_mb": memory_mb, "max_memory_mb": max_memory_mb}
            fields = {**memory, "resources": dict(resources or {}), "labels": list(labels)}
            of_worker = json.dumps(fields, default=operator.index)
        self.needs = _native.Needs(slots, priority, retries, self.reads, list(temporary), of_worker)


DEFAULTS = Options()


def _digest(*parts: object) -> bytes:
    return _native.constant_id(repr(parts).encode())


class Destination(Protocol):
    def add(self, id: str, what: bytes | str, after: list[str], needs: _native.Needs) -> None: ...
    def add_constant(self, id: bytes, bytes: bytes) -> None: ...


class Caller:
    """Adds tasks to a job. `task_of` gives the id of the task that an object stands for, if it does."""

    def __init__(self, destination: Destination, task_of: Callable[[object], str | None]) -> None:
        self._destination, self._task_of = destination, task_of
        self._sent: set[bytes] = set()
        # By chosen id, for the calls that use tasks without one.
        self.exact_digests: dict[str, bytes] = {}
        self._packer = own_modules.Packer()
        # Gives a reduction for each object among the arguments that must not be sent as a copy.
        self.by_reference: pickling.StandIn | None = None
        # The last bundle that was sent, and its id.
        self._modules = b"", b""
        # The `id` of each argument of the last call, if those were large.
        self._last_large: set[int] = set()

    def inherit_modules(self) -> None:
        """For a running task, whose job has the bundle already."""
        self._modules = own_modules.importer.bundle, own_modules.importer.id

    def function(self, function: Callable[..., object]) -> Function:
        if not callable(function):
            raise TypeError(f"{function!r} is not callable")
        pickled, generators, contents = pickling.dump_function(function, TaskId)
        sent, modules = self._modules
        if (bundle := self._packer.bundle(function)) is not sent:
            self._modules = bundle, (modules := bundle and own_modules.store(bundle, self._constant))
        constant, steady = self._constant(pickled), pickling.without_ids_of_classes(pickled)
        origin = constant if steady is pickled else _native.constant_id(steady)
        return Function(constant, origin, generators, modules, contents)

    def call(
        self, id: str, function: Function, args: tuple[Any, ...], kwargs: dict[str, Any], options: Options
    ) -> Callable[[], bytes]:
        """Returns what computes the task's origin."""
        used: _Used = {}
        generators: list[object] = []
        state = pickling.ModuleState(function.contents) if function.contents else None
        stand_in = functools.partial(self._stand_in, used=used)
        pieces = self._in_pieces(args, kwargs, used, state) if self._last_large else None
        if not pieces:
            if not kwargs and pickling.PLAIN.issuperset(map(type, args)):
                arguments, state = pickle.dumps((args, kwargs), 5), None
            else:
                arguments, generators = pickling.dump_arguments((args, kwargs), stand_in, state)
            pieces = self._in_pieces(args, kwargs, used, state) if len(arguments) > _SHARED_BYTES else None
        arguments = pieces or arguments
        is_large = len(arguments) > _ROW_BYTES
        if is_large:
            arguments = self._constant(arguments)
        brought, its_generators = state.dump(stand_in) if state else (b"", [])
        call: tuple[object, ...] = (function.constant, is_large, arguments, (*used,), options.reads)
        kills, labels = options.leftovers == "kill", []
        if kills or function.generators or generators or function.modules or pieces or state:
            labels = [randomness.next_labels(it) for it in (function.generators, generators, its_generators)]
            call += (kills, *labels[:2], function.modules, bool(pieces))
        if state:
            call += (self._inline(state.contents.references, _REFERENCES_BYTES),)
            call += (self._inline(brought, _ROW_BYTES - len(arguments)), labels[2])
        self._destination.add(id, pickle.dumps(call, 5), [*used, *self._after(options)], options.needs)
        steady = map(pickling.without_ids_of_classes, (arguments, brought))
        return lambda: _digest(function.origin, *steady, options.reads, labels, *used.values())

    def _inline(self, pickled: bytes, most: int) -> bytes | tuple[bytes]:
        return (self._constant(pickled),) if len(pickled) > most else pickled

    def _in_pieces(
        self,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        used: _Used,
        state: pickling.ModuleState | None,
    ) -> bytes | None:
        """An argument's bytes depend on those before it. So the ones that the last call had too go first."""
        named = [*((None, value) for value in args), *kwargs.items()]
        arguments = [(position, name, value) for position, (name, value) in enumerate(named)]
        arguments.sort(key=lambda it: (type(it[2]) in pickling.PLAIN, id(it[2]) not in self._last_large))
        pieces = pickling.dump_in_pieces(arguments, lambda item: self._stand_in(item, used), state)
        is_large = pieces and sum(map(len, pieces)) > _SHARED_BYTES
        self._last_large = {id(value) for _, value in named} if is_large else set()
        if not pieces or not is_large:
            return None
        return pickle.dumps([self._inline(it, _ROW_BYTES) for it in pieces], 5)

    def program(
        self,
        id: str,
        argv: Sequence[str],
        inputs: Mapping[str, str] | None,
        outputs: Mapping[str, str] | None,
        env: Mapping[str, str] | None,
        timeout: float | None,
        leftovers: Leftovers | None,
        deletes: Iterable[str],
        options: Options,
    ) -> Callable[[], bytes]:
        if isinstance(argv, str):
            raise TypeError('`argv` is a list of words; for a shell, use ["sh", "-c", command]')
        if isinstance(deletes, str):
            raise TypeError("`deletes` is a list of paths")
        if options.reads:
            raise ValueError("a program's files are named by `inputs`, and not by `reads`")
        files = {"inputs": dict(inputs or {}), "outputs": dict(outputs or {})}
        exec: dict[str, object] = {"argv": list(argv), "env": dict(env or {}), "timeout_s": timeout, **files}
        if (leftovers := leftovers or options.leftovers) != "wait":
            exec["leftovers"] = leftovers
        exec["deletes"] = list(deletes)
        self._destination.add(id, text := json.dumps(exec), self._after(options), options.needs)
        return lambda: _digest(text)

    def _after(self, options: Options) -> list[str]:
        return [self._require_task(earlier) for earlier in options.after] if options.after else []

    def _require_task(self, item: object) -> str:
        if (id := self._task_of(item)) is None:
            raise TypeError(f"`after` takes futures and task ids, and not {item!r}")
        return id

    def _stand_in(self, item: Any, used: _Used) -> Any:
        if (id := self._task_of(item)) is not None:
            return pickling.stand_in_for_task(used.setdefault(id, (len(used), origin_of(item)))[0])
        return self.by_reference(item) if self.by_reference else None

    def _constant(self, pickled: bytes) -> bytes:
        if (id := _native.constant_id(pickled)) not in self._sent:
            self._destination.add_constant(id, pickled)
            if len(self._sent) >= _REMEMBERED:
                self._sent.clear()
            self._sent.add(id)
        return id
