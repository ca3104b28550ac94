"""Spares cloudpickle the work that it would repeat for every call. What a function refers to is still pickled each time."""

from __future__ import annotations

import dataclasses
import functools
import marshal
import pickle
import sys
import weakref
from collections.abc import Iterable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from cloudpickle import cloudpickle

from . import classes, imported
from .unpickling import MADE_BY_EXEC, NO_FILE, _code, _part_of_function, _value_of

_make, _fill = cloudpickle._make_function, cloudpickle._function_setstate
_OF_CELLS = cloudpickle._make_empty_cell, cloudpickle._make_cell
# The functions that put others together again, by `id`. They are sent by name.
BUILDERS = frozenset(
    map(id, [_make, _fill, *_OF_CELLS, cloudpickle.subimport, _code, _part_of_function, _value_of])
)
# What a function's globals tell of its module, which a relative import needs.
_OF_MODULE = "__package__", "__name__", "__path__", "__file__", MADE_BY_EXEC
# For each code object, the globals that it names and its reduction. By `id`, since equal code may come from different files.
_known: dict[int, tuple[list[str], Any, weakref.ref[CodeType]]] = {}


def _learn(code: CodeType) -> tuple[list[str], Any, weakref.ref[CodeType]]:
    """Code cannot change, so it is pickled once, unless somebody has put other objects among its constants."""
    try:
        marshal.dumps(code)
        hash(code)
        reduced: Any = _code, (cloudpickle.dumps(code, pickle.HIGHEST_PROTOCOL),)
    except (TypeError, ValueError):
        reduced = NotImplemented
    forget = functools.partial(_known.pop, id(code))
    known = _known[id(code)] = [*cloudpickle._extract_code_globals(code)], reduced, weakref.ref(code, forget)
    return known


def _reduce_code(code: CodeType) -> Any:
    return (_known.get(id(code)) or _learn(code))[1]


REDUCERS = {
    CodeType: _reduce_code,
    CellType: cloudpickle._cell_reduce,
    ModuleType: cloudpickle._module_reduce,
    classes.Step: classes.Step.__reduce__,
    type(dataclasses.MISSING): imported.reduce_missing,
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


def _is_wrapper(function: FunctionType) -> bool:
    """Whether a module's decorator has put it in another function's place. A process pool runs it in that module."""
    if (name := function.__globals__.get("__name__")) == "__main__":
        return False
    held = map(cloudpickle._get_cell_contents, function.__closure__ or ())
    wraps = function.__module__ != name or any(
        type(it) is FunctionType and it.__module__ == "__main__" for it in held
    )
    return wraps and imported.is_importable(function.__globals__)


def _new_globals(space: dict[str, Any], code: CodeType) -> dict[str, Any]:
    base = {name: space[name] for name in _OF_MODULE if name in space}
    if "__file__" in base and code.co_filename not in (base["__file__"], NO_FILE):
        if space is not getattr(sys.modules.get(base.get("__name__", "")), "__dict__", None):
            base[MADE_BY_EXEC] = True
    return base


def reduce_function(pickler: Any, function: FunctionType) -> Any:
    """As cloudpickle does, but it leaves out the attributes that a new function of this code has anyway."""
    code, space, closure = function.__code__, function.__globals__, function.__closure__
    base: object
    if _is_wrapper(function):
        base, names = classes.Step(vars, sys.modules[space["__name__"]]), []
    else:
        if (base := pickler.globals_ref.get(id(space))) is None:
            base = pickler.globals_ref[id(space)] = _new_globals(space, code)
        names = (_known.get(id(code)) or _learn(code))[0]
    used = {name: space[name] for name in names if name in space} if names else {}
    items, cells = [*used.values()], None
    if closure is not None:
        items += map(cloudpickle._get_cell_contents, closure)
        cells = tuple([cloudpickle._make_empty_cell() for _ in closure])
    slots = {
        "__globals__": used,
        "__closure__": closure,
        "_cloudpickle_submodules": _named_submodules(code, items) if items else (),
        "__module__": function.__module__,
        "__doc__": function.__doc__,
    }
    if used and space.get("__name__") == "__main__":
        pickler.note_globals(base, used)
    if (
        not function.__name__
        == function.__qualname__
        == code.co_name
        == getattr(code, "co_qualname", code.co_name)
    ):
        slots |= {"__name__": function.__name__, "__qualname__": function.__qualname__}
    if function.__defaults__ is not None or function.__kwdefaults__ is not None:
        slots |= {"__defaults__": function.__defaults__, "__kwdefaults__": function.__kwdefaults__}
    if annotations := function.__annotations__:
        slots["__annotations__"] = annotations
    return _make, (code, base, None, None, cells), ({**function.__dict__}, slots), None, None, _fill
