"""The order in which a file and the objects that buffer for it must be closed.

Python finalizes garbage in any order, also at its exit, and so may close a file before the `GzipFile` around it.
This module only puts known layers in order. Whether output is still open is decided by files and descriptors.
"""

from __future__ import annotations

import collections
import gc
import inspect
import itertools
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator
from types import FunctionType, GeneratorType
from typing import Any

from . import own_code, reach


def with_wrappers(files: list[Any]) -> list[Any]:
    """The files and the Python objects that are wrapped around them, outermost first."""
    if not files:
        return []
    wrappers = collections.defaultdict(list)
    dying = set(map(id, _being_finalized()))
    for item in self_closing(gc.get_objects()):
        for part in parts(item) if id(item) not in dying else ():
            wrappers[id(part)].append(item)
    return list(reach.holders_first(files, wrappers))


def with_owners(files: list[Any]) -> list[Any]:
    """The files, their wrappers, and all else that has a finalizer and reaches them. Each comes before what it reaches."""
    if not (layers := with_wrappers(files)):
        return []
    # What a library's writer has within it is left to that writer. What a thread still uses is not finalized by Python.
    inner = reach.holders([it for it in layers if not own_code.finalizer_of(type(it))])
    in_use = {*map(id, _being_finalized()), *map(id, _variables(but=threading.get_ident()))}
    ending = layers + [
        item
        for item in self_closing(gc.get_objects(), _has_finalizer)
        if id(item) not in in_use and (id(item) not in inner or own_code.finalizer_of(type(item)))
    ]
    holders, ids = reach.holders(ending), set(map(id, ending))
    return [item for item in reach.holders_first(files + layers, holders) if id(item) in ids]


def distant_owners(files: list[Any]) -> list[Any]:
    """The objects with a finalizer that reach the files, and are no wrappers of theirs."""
    layers = set(map(id, with_wrappers(files)))
    return [item for item in with_owners(files) if id(item) not in layers]


def finalized_by(is_wanted: Callable[[dict[str, Any]], bool]) -> list[Any]:
    """The objects and suspended generators whose end runs Python code with such globals."""

    def globals_of(item: Any) -> dict[str, Any] | None:
        if type(item) is GeneratorType:
            return item.gi_frame and item.gi_frame.f_globals
        return getattr(type(item).__del__, "__globals__", None)

    ending = self_closing(gc.get_objects(), _has_finalizer)
    return [item for item in ending if (found := globals_of(item)) and is_wanted(found)]


def bystanders(layers: list[Any]) -> list[Any]:
    """All other objects with a finalizer that nothing still needs, each before what it reaches.

    Nobody can tell what a finalizer writes to, since it may go through any module's globals.
    """
    users = [*layers, *_being_finalized(), *_variables(but=threading.get_ident())]
    needed = {*map(id, users), *reach.holders(users)}
    others = [item for item in finalized_by(own_code.is_unknown) if id(item) not in needed]
    free = set(map(id, others)) - _held_by_compiled_code(others)
    return [item for item in reach.holders_first(others, reach.holders(others)) if id(item) in free]


def _being_finalized() -> Iterator[object]:
    """A finalizer may close a `LocalCluster`. Its object must not be ended a second time."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "__del__" and frame.f_code.co_argcount:
            yield frame.f_locals.get(frame.f_code.co_varnames[0])


def _closes_itself(kind: type) -> bool:
    """From Python 3.12 on, a `GzipFile` has a buffer within it that refers back to it."""
    if not hasattr(kind, "__del__") or kind.__name__ == "_WriteBufferStream":
        return False
    return hasattr(kind, "close") or own_code.finalizer_of(kind) is not None


def _has_finalizer(kind: type) -> bool:
    return _closes_itself(kind) or type(getattr(kind, "__del__", None)) is FunctionType


def self_closing(objects: list[Any], counts: Callable[[type], bool] = _closes_itself) -> list[Any]:
    """Those of the objects that Python would close on collecting them, or that have a finalizer of the program's own."""
    kinds = list(map(type, objects))
    try:
        distinct: Iterable[type] = set(kinds)
    except TypeError:
        distinct = dict(zip(map(id, kinds), kinds)).values()
    if not (closing := {id(kind) for kind in distinct if counts(kind)}):
        return []
    found = itertools.compress(objects, map(closing.__contains__, map(id, kinds)))
    return [item for item in found if not (isinstance(item, GeneratorType) and item.gi_running)]


def parts(item: Any) -> list[Any]:
    found = gc.get_referents(item)
    return found + gc.get_referents(*(part for part in found if type(part) is dict))


def close_free_layers(layers: list[Any], close: Callable[[Any], None]) -> list[Any]:
    """Closes them in order. Returns the layers that compiled code holds, and those beneath them.

    They stay open, since such code may have bytes for them which it writes only when it is destroyed.
    """
    held = _held_by_compiled_code(layers)
    for layer in layers:
        if id(layer) in held:
            held.update(reach.holders([layer]))
        else:
            close(layer)
    return [layer for layer in layers if id(layer) in held]


def _held_by_compiled_code(items: list[Any]) -> set[int]:
    """The ids of the items that have more references than Python's objects and variables account for."""
    # The last item is known to have no others, and so shows how many references the counting itself adds.
    items = [*items, []]
    known = collections.Counter(map(id, _variables()))
    known.update(map(id, gc.get_referents(*gc.get_referrers(*items))))
    *others, baseline = [sys.getrefcount(items[n]) - known[id(items[n])] for n in range(len(items))]
    return {id(items[n]) for n, count in enumerate(others) if count > baseline}


def _variables(but: int | None = None) -> Iterator[object]:
    """The collector does not look into the frames of running functions."""
    for innermost in [frame for thread, frame in sys._current_frames().items() if thread != but]:
        for frame, _ in traceback.walk_stack(innermost):
            code = frame.f_code
            if code.co_flags & inspect.CO_OPTIMIZED and frame.f_globals is not globals():
                values = frame.f_locals
                yield from (values.get(name) for name in code.co_varnames if name not in code.co_cellvars)
