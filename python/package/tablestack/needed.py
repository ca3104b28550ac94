"""Imports one of the program's own modules for a call only if the call may come to use it.

A call that only has a constant from a module must not run that module's top level, which may be slow or empty a file.
"""

from __future__ import annotations

import functools
import importlib
import sys
from collections.abc import Iterable
from types import CodeType, ModuleType

from .own_modules import importer, imports, imports_of_source

# Code that names one of these may import any module.
_COMPUTING = "import_module", "__import__"
# So may the `load` and `loads` of these.
_UNPICKLING = "pickle", "cloudpickle", "dill", "joblib"
_COMPUTING_TEXTS = *_COMPUTING, *(f"{it}.load" for it in _UNPICKLING)
_ANY = "*"

# The code that has come with the call being loaded. It is `None` at other times.
codes: list[CodeType] | None = None
_cannot_be_imported: set[str] = set()


def _with_packages(names: Iterable[str]) -> frozenset[str]:
    return frozenset(name.rsplit(".", up)[0] for name in names for up in range(name.count(".") + 1))


@functools.lru_cache(1024)
def _imported_by_code(code: CodeType) -> frozenset[str]:
    inner = [_imported_by_code(it) for it in code.co_consts if type(it) is CodeType]
    names = {*code.co_names}
    unpickles = not names.isdisjoint(_UNPICKLING) and not names.isdisjoint(["load", "loads"])
    computes = unpickles or not names.isdisjoint(_COMPUTING)
    return _with_packages(imports(code, None)).union(*inner, [_ANY] * computes)


@functools.lru_cache(4096)
def _imported_by_source(text: bytes, package: str) -> frozenset[str]:
    computes = any(it.encode() in text for it in _COMPUTING_TEXTS)
    return _with_packages(imports_of_source(text, package)).union([_ANY] * computes)


@functools.lru_cache(64)
def _within_reach(roots: frozenset[str], _bundle: bytes) -> frozenset[str]:
    found, left = {*roots}, [*roots]
    while left:
        if source := importer.sources.get(name := left.pop()):
            package = name if source[2] is not None else name.rpartition(".")[0]
            left += (new := _imported_by_source(source[1], package) - found)
            found |= new
    return frozenset(found)


def module(name: str) -> ModuleType | None:
    """The module, if it is imported, or if the call's code or an imported module may yet import it."""
    if name in importer.sources and name not in sys.modules:
        roots = frozenset(importer.sources.keys() & sys.modules.keys())
        if _within_reach(roots.union(*map(_imported_by_code, codes or ())), importer.id).isdisjoint(
            [name, _ANY]
        ):
            return None
    return imported_anyway(name)


def imported_anyway(name: str) -> ModuleType | None:
    """A call that needs only its copies runs without a module that fails."""
    try:
        return sys.modules.get(name) if name in _cannot_be_imported else importlib.import_module(name)
    except (Exception, SystemExit):
        _cannot_be_imported.add(name)
        return None
