"""Turning a call into a task. Programs and running tasks do it alike.

The function is saved as one of the job's *constants*, which an interpreter fetches once. Small arguments go in the
task's row, and large ones in constants too. Constants go by their hashes, so equal ones are stored once.
An argument that stands for another task makes this one wait for it, and is replaced by its value.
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
# How many constants are remembered as sent. To send one again is only a waste.
_REMEMBERED = 65536
_SIGNATURE_BYTES = 8
_MADE_UP_END = re.compile(r"//[0-9]+\Z")

Leftovers = Literal["wait", "kill"]
# The pieces of a pickle, each as its bytes or as a tuple of a constant's id.
Stored = tuple[bytes | tuple[bytes], ...]


def made_up_id(stem: str, number: int) -> str:
    """No id of a user's ends like this. One that equalled it would make the task a repeat, which does not run."""
    return f"{stem}//{number}"


@dataclass(frozen=True)
class TaskId:
    """Stands for a task of the same job, wherever a future could."""

    id: str
    # Whether `spawn` gave it, so that the task is on its way once its parent is done.
    _was_spawned: bool = field(default=False, compare=False, repr=False)
    _has_export: bool = field(default=False, compare=False, repr=False)


def taken_id(id: str) -> str:
    return (
        f'the job has a different task with the id "{id}"; give each task an id of its own, '
        "or pass resume=True to `executor` or `attach` if this is that task again"
    )


@dataclass
class Function:
    """A function that has been pickled and saved."""

    # A map drops it once a call's arguments have held some of the function's data, as the next will too.
    pickler: pickling.CallPickler | None
    stored: Stored
    arrays: tuple[bytes, ...]
    generators: list[object]
    modules: bytes
    # Whether it holds a `TaskId`, which stays one there but becomes a value among the arguments.
    holds_task: bool


class Call(NamedTuple):
    """What a task's row holds, as a plain tuple. Rows outlive releases, so a new field goes last and has a default."""

    function: Stored
    arguments: Stored
    # Whether the arguments are a pickle of their own. Otherwise they go on from the function's.
    is_apart: bool
    # The tasks whose values are among the arguments.
    used: tuple[str, ...]
    reads: list[str]
    kills_leftovers: bool
    # See `randomness`.
    function_labels: Sequence[bytes]
    argument_labels: Sequence[bytes]
    # The id of the constant with the submitter's own modules, if it has any.
    modules: bytes
    # Whether its executor resumes a job. The tasks that it spawns may then use an id again.
    resumes: bool
    # The ids of the constants with the function's large arrays, and then the arguments'.
    arrays: tuple[bytes, ...] = ()


# A task that is ready to be added, and the tasks that it comes after. It is a pickled `Call`, with what stands for
# the first of those tasks, whose values it takes, or else the `exec` of a job file's line.
Described = tuple[tuple[bytes, list[object]] | str | tuple[str, str], list[str]]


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
        disk_mb: int | None = None,
        timeout_s: float | None = None,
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
        self.leftovers, self.timeout_s = leftovers, timeout_s
        of_worker = "{}"
        if memory_mb is not None or max_memory_mb is not None or disk_mb is not None or resources or labels:
            sizes = {"memory_mb": memory_mb, "max_memory_mb": max_memory_mb, "disk_mb": disk_mb}
            fields = {**sizes, "resources": dict(resources or {}), "labels": list(labels)}
            of_worker = json.dumps(fields, default=operator.index)
        self.needs = _native.Needs(
            slots, priority, retries, self.reads, list(temporary), of_worker, timeout_s
        )


DEFAULTS = Options()


class Destination(Protocol):
    def add_constant(self, id: bytes, bytes: bytes) -> None: ...


class Caller:
    """Describes tasks for a job. `task_of` gives the id of the task that an object stands for, if it does."""

    def __init__(
        self,
        destination: Destination,
        task_of: Callable[[object], str | None],
        submitter: bytes,
        resumes: bool,
        job_name: str | None = None,
    ) -> None:
        """`submitter` tells this executor or parent task from all others. A job with a name can be resumed."""
        self._job_name = job_name
        self._destination, self._task_of, self.resumes = destination, task_of, resumes
        self._signature = _native.constant_id(submitter)[:_SIGNATURE_BYTES]
        self._sent: set[bytes] = set()
        self._packer = own_modules.Packer()
        # Gives a reduction for each object among the arguments that must not be sent as a copy.
        self.by_reference: pickling.StandIn | None = None
        # The last bundle that was sent, and its id.
        self._modules = b"", b""

    def inherit_modules(self) -> None:
        """For a running task, whose job has the bundle already."""
        self._modules = own_modules.importer.bundle, own_modules.importer.id

    def needs(self, options: Options) -> _native.Needs:
        """The stores refuse a call under an id that bears another signature, and take an unsigned one for a repeat.

        So a batch that is sent twice, or a parent that runs twice, is no second use.
        """
        if options.id is None or self.resumes:
            return options.needs
        return options.needs.signed(self._signature)

    def function(self, fn: Callable[..., object]) -> Function:
        if not callable(fn):
            raise TypeError(f"{fn!r} is not callable")
        tasks: list[object] = []
        pieces, arrays, generators = (pickler := pickling.CallPickler()).function(
            fn, lambda item: tasks.append(item) if type(item) is TaskId else None
        )
        sent, modules = self._modules
        if (bundle := self._packer.bundle(fn)) is not sent:
            self._modules = bundle, (modules := bundle and own_modules.store(bundle, self._constant))
        return Function(
            pickler, self._store(pieces, 0), (*map(self._constant, arrays),), generators, modules, bool(tasks)
        )

    def call(
        self,
        fn: Callable[..., object],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        options: Options,
        function: Function | None = None,
    ) -> Described:
        """`function` is `fn` as a map has pickled it. It serves for the arguments that hold none of its data."""
        used: dict[str, tuple[int, object]] = {}
        function, (pieces, arrays, generators), is_apart = self._pickle(fn, args, kwargs, used, function)
        name = None
        if options.id is not None and self._job_name is not None:
            name = randomness.CallName(self._job_name, self._signature, options.id)
        call = (
            function.stored,
            self._store(pieces, _ROW_BYTES),
            is_apart,
            (*used,),
            options.reads,
            options.leftovers == "kill",
            function.generators
            and randomness.next_labels(function.generators, name, (*args, *kwargs.values())),
            generators and randomness.next_labels(generators, name),
            function.modules,
            self.resumes,
            (*function.arrays, *map(self._constant, arrays)) if arrays else function.arrays,
        )
        taken = [item for _, item in used.values()] if used else []
        return (pickle.dumps(call, 5), taken), [*used, *self._after(options)]

    def _pickle(
        self,
        fn: Callable[..., object],
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        used: dict[str, tuple[int, object]],
        earlier: Function | None,
    ) -> tuple[Function, pickling.Part, bool]:
        """Also returns whether the arguments are a pickle of their own."""
        if pickling.PLAIN.issuperset(map(type, (*args, *kwargs.values()) if kwargs else args)):
            return earlier or self.function(fn), pickling.dump_plain((args, kwargs)), True
        stand_in = functools.partial(self._stand_in, used)
        if earlier and earlier.pickler:
            if part := earlier.pickler.arguments_apart((args, kwargs), stand_in):
                return earlier, part, True
            earlier.pickler = None
        function = self.function(fn)
        pickler = function.pickler if function.pickler and not function.holds_task else pickling.CallPickler()
        return function, pickler.arguments((args, kwargs), stand_in), function.holds_task

    def _store(self, pieces: list[bytes], room: int) -> Stored:
        """Pieces stay in the row while they fit in `room`."""
        stored: list[bytes | tuple[bytes]] = []
        for piece in pieces:
            if len(piece) <= room:
                room -= len(piece)
                stored.append(piece)
            else:
                stored.append((self._constant(piece),))
        return tuple(stored)

    def program(
        self,
        argv: Sequence[str],
        inputs: Mapping[str, str] | None,
        outputs: Mapping[str, str] | None,
        env: Mapping[str, str] | None,
        timeout: float | None,
        leftovers: Leftovers | None,
        deletes: Iterable[str],
        options: Options,
    ) -> Described:
        if isinstance(argv, str):
            raise TypeError('`argv` is a list of words; for a shell, use ["sh", "-c", command]')
        if isinstance(deletes, str):
            raise TypeError("`deletes` is a list of paths")
        if options.reads:
            raise ValueError("a program's files are named by `inputs`, and not by `reads`")
        files = {"inputs": dict(inputs or {}), "outputs": dict(outputs or {})}
        timeout = options.timeout_s if timeout is None else timeout
        exec: dict[str, object] = {"argv": list(argv), "env": dict(env or {}), "timeout_s": timeout, **files}
        if (leftovers := leftovers or options.leftovers) != "wait":
            exec["leftovers"] = leftovers
        exec["deletes"] = list(deletes)
        return json.dumps(exec), self._after(options)

    def _after(self, options: Options) -> list[str]:
        return [self._require_task(earlier) for earlier in options.after] if options.after else []

    def _require_task(self, item: object) -> str:
        if (id := self._task_of(item)) is None:
            raise TypeError(f"`after` takes futures and task ids, and not {item!r}")
        return id

    def _stand_in(self, used: dict[str, tuple[int, object]], item: Any) -> Any:
        if (id := self._task_of(item)) is not None:
            return pickling.stand_in_for_task(used.setdefault(id, (len(used), item))[0])
        return self.by_reference(item) if self.by_reference else None

    def _constant(self, pickled: bytes) -> bytes:
        if (id := _native.constant_id(pickled)) not in self._sent:
            self._destination.add_constant(id, pickled)
            if len(self._sent) >= _REMEMBERED:
                self._sent.clear()
            self._sent.add(id)
        return id
