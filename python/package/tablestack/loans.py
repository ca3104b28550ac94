"""Changes to a module's tables that last for one call.

A table that holds a script's class may be no registry, but a setting that the program changes between calls.
What a task itself does to the table stays.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from typing import Any

from .registered import MAPS

_ABSENT = object()
_undoings: list[Callable[[], object]] = []
# The groups that were made, each with its table. `imported` may know one, so the next call gets the same.
_groups: dict[tuple[int, object, type], tuple[object, Any]] = {}


def end() -> None:
    """Comes before each call is loaded."""
    while _undoings:
        # Nothing that a table does here may fail the next task.
        with contextlib.suppress(Exception):
            _undoings.pop()()


def refill(table: Any, items: Any) -> None:
    table.clear()
    (table.extend if isinstance(table, list) else table.update)(items)


def group_in(table: Any, key: object, empty: Any) -> Any:
    """Like `setdefault`."""
    if key not in table:
        _, group = _groups.setdefault((id(table), key, type(empty)), (table, empty))
        table[key] = group = empty if group else group
        _undoings.append(lambda: table.get(key) is group and not group and table.pop(key))
    return table[key]


def note_entry(table: Any, key: object, value: object) -> None:
    """Comes before it is added."""
    before = table.get(key, _ABSENT) if isinstance(table, MAPS) else _ABSENT

    def undo() -> None:
        if isinstance(table, list):
            del table[max(place for place, it in enumerate(table) if it is value)]
        elif not isinstance(table, MAPS):
            table.discard(value)
        elif table.get(key) is value and before is _ABSENT:
            del table[key]
        elif table.get(key) is value:
            table[key] = before

    _undoings.append(undo)


def note_order(table: Any) -> None:
    """Comes before a list or a map is sorted."""
    before = [*table]

    def undo() -> None:
        places = {id(it): place for place, it in enumerate(before)}
        items = sorted(table, key=lambda it: places.get(id(it), len(before)))
        refill(table, items if isinstance(table, list) else {key: table[key] for key in items})

    _undoings.append(undo)
