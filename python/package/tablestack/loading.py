"""An interpreter's way from a task's row to its function and arguments."""

from __future__ import annotations

import functools
import pickle
import socket
from collections.abc import Callable, Sequence
from typing import Any

from . import _native, buffers, old_calls, unpickling
from .calls import Call, Stored
from .old_calls import OldCall

# How many functions' pickles are kept. Each may hold much data.
_FUNCTIONS = 32


def read_row(pickled: bytes) -> Call | OldCall:
    fields = pickle.loads(pickled)
    return OldCall(*fields) if type(fields[0]) is bytes else Call(*fields)


class Loader:
    def __init__(self, worker: _native.Worker, hatch: socket.socket) -> None:
        self._worker, self._receive = worker, functools.partial(buffers.SharedFile, hatch)
        self._function = functools.lru_cache(_FUNCTIONS)(self._join_function)
        # The constants in the last task's arguments and arrays, with their bytes if the task before it had them too.
        self._last: dict[bytes, buffers.Source | None] = {}

    def constant(self, id: bytes) -> bytes:
        return buffers.view(*self._worker.constants([id], self._receive))[:]

    def fetch(
        self, id: str, call: Call | OldCall, given: list[Any] | None
    ) -> Callable[[], unpickling.Loaded]:
        """Gets all the call's bytes. What it returns unpickles them, which can run the user's code.

        `given` has its values, if they have come with the task.
        """
        values = given or (self._worker.values(list(call.used), self._receive) if call.used else [])
        if isinstance(call, Call):
            arguments, arrays = self._join_arguments(call.arguments, call.arrays)
            parts = self._function(call.function), arguments, map(buffers.own, arrays)
            return functools.partial(unpickling.load_call, call, *parts, values, id)
        arguments = self.constant(call.arguments) if call.is_large else call.arguments
        if call.is_in_pieces:
            arguments, _ = self._join_arguments(pickle.loads(arguments), ())
        function, references, state = (
            self._function((it,)) if isinstance(it, tuple) else it
            for it in ((call.function,), call.references, call.state)
        )
        return functools.partial(
            old_calls.load_call, call, function, references, state, arguments, values, id
        )

    def _join_function(self, pieces: Stored) -> bytes:
        return b"".join([self.constant(*it) if isinstance(it, tuple) else it for it in pieces])

    def _join_arguments(self, pieces: Stored, arrays: Sequence[bytes]) -> tuple[bytes, list[buffers.Source]]:
        """Also gets these arrays."""
        if len(pieces) == 1 and isinstance(pieces[0], bytes) and not arrays:
            self._last = {}
            return pieces[0], []
        ids = {*arrays, *(piece[0] for piece in pieces if isinstance(piece, tuple))}
        found = {id: source for id in ids if (source := self._last.get(id))}
        if missing := [*ids - found.keys()]:
            found.update(zip(missing, self._worker.constants(missing, self._receive)))
        self._last = {id: source if id in self._last else None for id, source in found.items()}
        joined = b"".join([buffers.view(found[it[0]]) if isinstance(it, tuple) else it for it in pieces])
        return joined, [found[id] for id in arrays]
