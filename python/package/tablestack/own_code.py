"""Tells the code of a program or task from Python's and that of libraries."""

from __future__ import annotations

import sys
from types import FunctionType, ModuleType
from typing import Any

# The packages of this interpreter's functions. They are no libraries, even if they are installed.
packages: set[str | None] = {None}


def namespaces() -> list[dict[str, Any]]:
    """The globals of the modules that are neither Python's nor a library's, the latest first."""
    modules = [module for module in sys.modules.copy().values() if type(module) is ModuleType]
    return [vars(module) for module in reversed(modules) if is_own(vars(module))]


def _package(namespace: dict[str, Any]) -> str:
    return str(namespace.get("__package__") or namespace.get("__name__")).partition(".")[0]


def is_unknown(namespace: dict[str, Any]) -> bool:
    """Whether it is neither Python's nor this package's."""
    return (package := _package(namespace)) != __package__ and package not in sys.stdlib_module_names


def is_own(namespace: dict[str, Any]) -> bool:
    if not is_unknown(namespace):
        return False
    package, file = _package(namespace), str(namespace.get("__file__"))
    return package == "__main__" or (file.endswith(".py") and (package in packages or not is_installed(file)))


def is_installed(file: str) -> bool:
    return "/site-packages/" in file or "/dist-packages/" in file


def finalizer_of(kind: type) -> FunctionType | None:
    finalizer = getattr(kind, "__del__", None)
    return finalizer if type(finalizer) is FunctionType and is_own(finalizer.__globals__) else None
