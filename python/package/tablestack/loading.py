"""An interpreter's way from a task's row to its function and arguments."""

from __future__ import annotations

import functools
import pickle
from collections.abc import Callable, Sequence

from . import _native, old_calls, unpickling
from .calls import Call, Stored
from .old_calls import OldCall

# How many functions' pickles are kept. Each may hold much data.
_FUNCTIONS = 32


def read_row(pickled: bytes) -> Call | OldCall:
    fields = pickle.loads(pickled)
    return OldCall(*fields) if type(fields[0]) is bytes else Call(*fields)


class Loader:
    def __init__(self, worker: _native.Worker) -> None:
        self._worker = worker
        self._function = functools.lru_cache(_FUNCTIONS)(self._join_function)
        # The constants in the last task's arguments, with their bytes if the task before it had them too.
        self._last: dict[bytes, bytes | None] = {}

    def fetch(self, call: Call | OldCall) -> Callable[[], unpickling.Loaded]:
        """Gets all the call's bytes. What it returns unpickles them, which can run the user's code."""
        values = self._worker.values(list(call.used)) if call.used else []
        if isinstance(call, Call):
            parts = self._function(call.function), self._join_arguments(call.arguments)
            return functools.partial(unpickling.load_call, call, *parts, values)
        arguments = self._worker.constant(call.arguments) if call.is_large else call.arguments
        if call.is_in_pieces:
            arguments = self._join_arguments(pickle.loads(arguments))
        function, references, state = (
            self._function((it,)) if isinstance(it, tuple) else it
            for it in ((call.function,), call.references, call.state)
        )
        return functools.partial(old_calls.load_call, call, function, references, state, arguments, values)

    def _join_function(self, pieces: Stored) -> bytes:
        return b"".join([self._worker.constant(*it) if isinstance(it, tuple) else it for it in pieces])

    def _join_arguments(self, pieces: Sequence[bytes | tuple[bytes]]) -> bytes:
        ids = {piece[0] for piece in pieces if isinstance(piece, tuple)}
        found = {id: self._last.get(id) or self._worker.constant(id) for id in ids}
        self._last = {id: piece if id in self._last else None for id, piece in found.items()}
        return b"".join([found[piece[0]] if isinstance(piece, tuple) else piece for piece in pieces])
