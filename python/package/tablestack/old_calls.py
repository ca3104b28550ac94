"""Reads the calls that formats 11 to 13 have stored, in which a function and its arguments are separate pickles."""

from __future__ import annotations

import pickle
from collections.abc import Sequence
from typing import Any, NamedTuple

from . import randomness
from .buffers import Source
from .unpickling import Loaded, Parts, drop_values, hold_values, unpickler_of_function

# The code and globals that the arguments being loaded refer to.
_state: list[Any] = []
# The labels for the random generators of the pickle that is being loaded.
_labels: list[bytes] = []


class OldCall(NamedTuple):
    """A task's row. A tuple in it holds the id of a constant."""

    function: bytes
    # Whether `arguments` is the id of a constant.
    is_large: bool
    arguments: bytes
    used: tuple[str, ...]
    reads: list[str]
    kills_leftovers: bool = False
    function_labels: Sequence[bytes] = ()
    argument_labels: Sequence[bytes] = ()
    modules: bytes = b""
    # Whether the arguments are a pickled list of pieces. Joined, those are a pickle for each argument.
    is_in_pieces: bool = False
    # A pickle that goes on from the function's, and lists the objects that the arguments share with it.
    references: bytes | tuple[bytes] = b""
    # Two more that go on from that: the code and globals that the arguments bring, and the generators among those.
    state: bytes | tuple[bytes] = b""
    state_labels: Sequence[bytes] = ()

    @property
    def resumes(self) -> bool:
        return False


def load_call(
    call: OldCall,
    function: bytes,
    references: bytes,
    state: bytes,
    arguments: bytes,
    values: list[Source],
    id: str,
) -> Loaded:
    """It empties `values`, which are those of `call.used`."""
    spaces: dict[object, Any] = {}
    file = Parts()
    unpickler = unpickler_of_function(file, function, spaces if values else None)
    _labels[:] = call.function_labels
    loaded = unpickler.load()
    file.go_to(references, 0)
    shared = unpickler.load() if references else []
    try:
        hold_values(call.used, values, spaces, id)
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
        drop_values()
        _state.clear()
    found.sort(key=lambda argument: argument[0])
    named = {name: value for _, name, value in found if name is not None}
    return loaded, [value for _, name, value in found if name is None], named


def _unpickler_with(shared: list[Any], file: Parts) -> pickle.Unpickler:
    """Its memo begins with `shared`. An unpickler's memo cannot be assigned, but any object can pass for a buffer."""
    unpickler = pickle.Unpickler(file, buffers=shared)
    file.go_to(
        (pickle.NEXT_BUFFER + pickle.MEMOIZE + pickle.POP) * len(shared) + pickle.NONE + pickle.STOP, 0
    )
    unpickler.load()
    return unpickler


def _part_of_state(position: int) -> Any:
    return _state[position]


def _branched(item: object, generators: list[object]) -> Any:
    for generator, label in zip(generators, _labels, strict=True):
        randomness.branch(generator, label)
    return item
