"""Telling a repeat of a call from a different call with the same id.

The pickles of equal calls differ from one process to the next: in the order of sets, in which equal objects are one
object, and in the ids of classes and tasks. The digest leaves all that out, and a function's globals too.
"""

from __future__ import annotations

import copy
import hashlib
import sys
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from .calls import _MADE_UP_END, Options

_DIGEST_BYTES = 8


class _Hasher:
    def __init__(self) -> None:
        self.hash = hashlib.blake2b(digest_size=_DIGEST_BYTES)

    def write(self, data: Any) -> None:
        self.hash.update(data.raw() if hasattr(data, "raw") else data)


class _Describer(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: _Hasher, task_of: Callable[[object], str | None]) -> None:
        super().__init__(file, 5)
        self._task_of = task_of
        self._functions: set[FunctionType] = set()

    def persistent_id(self, item: Any) -> object:
        if isinstance(item, (set, frozenset)):
            return "set", sorted(_digest(member, self._task_of) for member in item)
        if isinstance(item, CodeType):
            return item.co_code, item.co_consts, item.co_names
        if isinstance(item, FunctionType):
            return self._function(item)
        if isinstance(item, type):
            return item.__module__, item.__qualname__
        if isinstance(item, ModuleType):
            return ("module", item.__name__)
        if (id := self._task_of(item)) is not None:
            return "task", None if _MADE_UP_END.search(id) else id
        return None

    def _function(self, function: FunctionType) -> object:
        name = function.__module__, function.__qualname__
        is_importable = name[0] != "__main__" and getattr(sys.modules.get(name[0]), name[1], None) is function
        if is_importable or function in self._functions:
            return name
        self._functions.add(function)
        cells = [cell.cell_contents for cell in function.__closure__ or () if _is_filled(cell)]
        return name, function.__code__, function.__defaults__, function.__kwdefaults__, cells


def _is_filled(cell: CellType) -> bool:
    try:
        return cell.cell_contents is not cell
    except ValueError:
        return False


def _digest(item: object, task_of: Callable[[object], str | None], keeps_memo: bool = False) -> bytes:
    describer = _Describer(file := _Hasher(), task_of)
    describer.fast = not keeps_memo
    try:
        describer.dump(item)
    except (ValueError, RecursionError):
        # Only a memo gets through an object that holds itself.
        if keeps_memo:
            raise
        return _digest(item, task_of, keeps_memo=True)
    return file.hash.digest()


def identified(
    options: Options,
    task_of: Callable[[object], str | None],
    function: Callable[..., object],
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
) -> Options:
    """The options for this very call."""
    if options.id is None:
        return options
    try:
        digest = _digest((function, args, sorted(kwargs.items())), task_of)
    except Exception:
        # Either the call cannot be sent at all, or it has a part that travels by reference.
        return options
    options = copy.copy(options)
    options.needs = options.needs.identified(digest)
    return options
