"""Turning a call into a task. Programs and running tasks do it alike.

The function is saved as one of the job's *constants*, which an interpreter fetches once. Small arguments
go in the task's row, and large ones in a constant too. An argument that stands for another task makes this
one wait for it, and is replaced by its value.
"""

from __future__ import annotations

import json
import operator
import pickle
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol

from . import _native, pickling, randomness

if TYPE_CHECKING:
    from .futures import Future

# Rows are kept in memory, and constants on disk.
_ROW_BYTES = 4096
# How many constants are remembered as sent. To send one again is only a waste.
_REMEMBERED = 65536
_MADE_UP_END = re.compile(r"//[0-9]+\Z")

Leftovers = Literal["wait", "kill"]


def made_up_id(stem: str, number: int) -> str:
    """No id of a user's ends like this. One that equalled it would make the task a repeat, which does not run."""
    return f"{stem}//{number}"


@dataclass(frozen=True)
class TaskId:
    """Stands for a task of the same job, wherever a future could."""

    id: str


class Function(NamedTuple):
    constant: bytes
    generators: list[object]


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


class Destination(Protocol):
    def add(self, id: str, what: bytes | str, after: list[str], needs: _native.Needs) -> None: ...
    def add_constant(self, id: bytes, bytes: bytes) -> None: ...


class Caller:
    """Adds tasks to a job. `task_of` gives the id of the task that an object stands for, if it does."""

    def __init__(self, destination: Destination, task_of: Callable[[object], str | None]) -> None:
        self._destination, self._task_of = destination, task_of
        self._sent: set[bytes] = set()

    def function(self, function: Callable[..., object]) -> Function:
        if not callable(function):
            raise TypeError(f"{function!r} is not callable")
        pickled, generators = pickling.dump_function(function)
        return Function(self._constant(pickled), generators)

    def call(
        self, id: str, function: Function, args: tuple[Any, ...], kwargs: dict[str, Any], options: Options
    ) -> None:
        used: dict[str, None] = {}
        generators: list[object] = []
        if not kwargs and pickling.PLAIN.issuperset(map(type, args)):
            arguments = pickle.dumps((args, kwargs), 5)
        else:
            arguments, generators = pickling.dump_part((args, kwargs), lambda item: self._note(item, used))
        is_large = len(arguments) > _ROW_BYTES
        if is_large:
            arguments = self._constant(arguments)
        call: tuple[object, ...] = (function.constant, is_large, arguments, (*used,), options.reads)
        if (kills := options.leftovers == "kill") or function.generators or generators:
            call += (kills, randomness.next_labels(function.generators), randomness.next_labels(generators))
        self._destination.add(id, pickle.dumps(call, 5), [*used, *self._after(options)], options.needs)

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
    ) -> None:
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
        self._destination.add(id, json.dumps(exec), self._after(options), options.needs)

    def _after(self, options: Options) -> list[str]:
        return [self._require_task(earlier) for earlier in options.after] if options.after else []

    def _require_task(self, item: object) -> str:
        if (id := self._task_of(item)) is None:
            raise TypeError(f"`after` takes futures and task ids, and not {item!r}")
        return id

    def _note(self, item: object, used: dict[str, None]) -> str | None:
        if (id := self._task_of(item)) is not None:
            used[id] = None
        return id

    def _constant(self, pickled: bytes) -> bytes:
        if (id := _native.constant_id(pickled)) not in self._sent:
            self._destination.add_constant(id, pickled)
            if len(self._sent) >= _REMEMBERED:
                self._sent.clear()
            self._sent.add(id)
        return id
