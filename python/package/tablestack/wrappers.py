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
import traceback
from collections.abc import Callable, Iterable, Iterator
from types import GeneratorType
from typing import Any

from . import own_code


def with_wrappers(files: list[Any]) -> list[Any]:
    """The files and the Python objects that are wrapped around them, outermost first."""
    wrappers = collections.defaultdict(list)
    dying = set(map(id, _being_finalized()))
    for item in self_closing(gc.get_objects()) if files else ():
        for part in parts(item) if id(item) not in dying else ():
            wrappers[id(part)].append(item)
    return list(_outermost_first(files, wrappers, set()))


def _being_finalized() -> Iterator[object]:
    """A finalizer may close a `LocalCluster`. Its object must not be ended a second time."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "__del__" and frame.f_code.co_argcount:
            yield frame.f_locals.get(frame.f_code.co_varnames[0])


def _outermost_first(items: list[Any], wrappers: dict[int, list[Any]], met: set[int]) -> Iterator[Any]:
    for item in items:
        if id(item) not in met:
            met.add(id(item))
            yield from _outermost_first(wrappers.get(id(item), []), wrappers, met)
            yield item


def self_closing(objects: list[Any]) -> list[Any]:
    """Those of the objects that Python would close on collecting them, or that have a finalizer of the program's own."""
    kinds = list(map(type, objects))
    try:
        distinct: Iterable[type] = set(kinds)
    except TypeError:
        distinct = dict(zip(map(id, kinds), kinds)).values()
    if not (closing := {id(kind) for kind in distinct if _closes_itself(kind)}):
        return []
    found = itertools.compress(objects, map(closing.__contains__, map(id, kinds)))
    return [item for item in found if not (isinstance(item, GeneratorType) and item.gi_running)]


def _closes_itself(kind: type) -> bool:
    """From Python 3.12 on, a `GzipFile` has a buffer within it that refers back to it."""
    if not hasattr(kind, "__del__") or kind.__name__ == "_WriteBufferStream":
        return False
    return hasattr(kind, "close") or own_code.finalizer_of(kind) is not None


def parts(item: Any) -> list[Any]:
    found = gc.get_referents(item)
    return found + gc.get_referents(*(part for part in found if type(part) is dict))


def close_free_layers(files: list[Any], close: Callable[[Any], None]) -> list[Any]:
    """Closes the files and their wrappers in order. Returns the layers that compiled code holds, and those beneath them.

    They stay open, since such code may have bytes for them which it writes only when it is destroyed.
    """
    gc.unfreeze()
    layers = with_wrappers(files)
    held = _held_by_compiled_code(layers)
    for layer in layers:
        if id(layer) in held:
            held.update(map(id, parts(layer)))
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


def _variables() -> Iterator[object]:
    """The collector does not look into the frames of running functions."""
    for innermost in sys._current_frames().values():
        for frame, _ in traceback.walk_stack(innermost):
            code = frame.f_code
            if code.co_flags & inspect.CO_OPTIMIZED and frame.f_globals is not globals():
                values = frame.f_locals
                yield from (values.get(name) for name in code.co_varnames if name not in code.co_cellvars)
