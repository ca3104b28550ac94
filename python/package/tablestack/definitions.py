"""Spares cloudpickle the work that it would repeat for every call. What a function refers to is still pickled each time."""

from __future__ import annotations

import functools
import marshal
import pickle
import sys
import weakref
from collections.abc import Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from .unpickling import _code, _part_of_function, _value_of

_make, _fill = cloudpickle._make_function, cloudpickle._function_setstate
_OF_CELLS = cloudpickle._make_empty_cell, cloudpickle._make_cell
# The functions that put others together again, by `id`. They are sent by name.
BUILDERS = frozenset(
    map(id, [_make, _fill, *_OF_CELLS, cloudpickle.subimport, _code, _part_of_function, _value_of])
)
# By `id`, since equal code may come from different files.
_pickled_code: dict[int, tuple[weakref.ref[CodeType], bytes]] = {}


def _reduce_code(code: CodeType) -> Any:
    """Code cannot change, so it is pickled once, unless somebody has put other objects among its constants."""
    if (known := _pickled_code.get(id(code))) is None:
        try:
            marshal.dumps(code)
            hash(code)
        except (TypeError, ValueError):
            return NotImplemented
        forget = functools.partial(_pickled_code.pop, id(code))
        known = _pickled_code[id(code)] = (
            weakref.ref(code, forget),
            cloudpickle.dumps(code, pickle.HIGHEST_PROTOCOL),
        )
    return _code, known[1:]


REDUCERS = {
    CodeType: _reduce_code,
    CellType: cloudpickle._cell_reduce,
    ModuleType: cloudpickle._module_reduce,
}


def _named_submodules(code: CodeType, items: Iterable[object]) -> list[ModuleType]:
    """The imported modules, within the packages among `items`, whose names consist of names in the code.

    cloudpickle finds the same by going through all of `sys.modules` for each package.
    """
    names = [it.__name__ for it in items if isinstance(it, ModuleType) and getattr(it, "__package__", None)]
    packages = len(names)
    for name in names:
        names += [inner for part in code.co_names if (inner := f"{name}.{part}") in sys.modules]
    return [sys.modules[name] for name in names[packages:]] if names else []


# cloudpickle's own function, but with that search.
_state_of = FunctionType(
    cloudpickle._function_getstate.__code__,
    {**vars(cloudpickle), "_find_imported_submodules": _named_submodules},
)


def reduce_function(pickler: Any, function: FunctionType) -> Any:
    return _make, pickler._function_getnewargs(function), _state_of(function), None, None, _fill
