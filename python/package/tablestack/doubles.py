"""Fails a task that changes one of two objects which are one in its program, if its code uses both.

`imported` leaves such a pair where it cannot bind a script's name to the module's object.
"""

from __future__ import annotations

import functools
import pickle
import sys
import zlib
from collections import Counter, defaultdict
from types import FunctionType, ModuleType
from typing import Any

from . import imported, randomness, registries
from .copies import PLAIN
from .errors import Error
from .uses import is_own_class, used_by

# The methods that run without being named.
_IMPLIED = {name for kind in (int, list, set) for name in dir(kind) if name[:2] == "__"}
_IMPLIED |= {
    f"__{it}__" for it in ("post_init", "call", "enter", "exit", "next", "getattr", "matmul", "rmatmul")
}
_IMPLIED -= {"__init_subclass__", "__class__"}


class _Checksum:
    value = 0

    def write(self, data: Any) -> None:
        self.value = zlib.crc32(data.raw() if type(data) is pickle.PickleBuffer else data, self.value)


def _assigned(table: defaultdict[Any, Any]) -> dict[Any, Any]:
    """Without the entries that reading may have made. A factory is called only if it can only give a constant."""
    make: Any = table.default_factory
    code = make.__code__ if type(make) is FunctionType else None
    is_constant = code and not (
        code.co_names or code.co_freevars or code.co_argcount or code.co_kwonlyargcount
    )
    default = make() if is_constant or make in (float, str, bool, bytes) else None

    def is_blank(it: Any) -> bool:
        if type(it) is defaultdict:
            return not _assigned(it)
        if type(it) in (int, list, set, dict, Counter) and not it:
            return True
        return type(it) is type(default) and type(it) in PLAIN and it == default

    return {key: it for key, it in table.items() if not is_blank(it)}


class _Pickler(pickle.Pickler):
    """Leaves out what changes by mere use: generators, private and cached attributes, and the insides of libraries' objects."""

    def reducer_override(self, item: Any) -> Any:
        kind = type(item)
        if item is int or item is list:
            return NotImplemented
        if issubclass(kind, (type, FunctionType, ModuleType)):
            return int, (id(item),)
        if issubclass(kind, randomness.generator_types()):
            return int, ()
        if kind.__name__ == "DataFrame" and kind.__module__.startswith("pandas"):
            columns = [(name, it.to_numpy().copy()) for name, it in item.items()]
            return list, (), (item.index.to_numpy().copy(), columns)
        if kind.__name__ == "Series" and kind.__module__.startswith("pandas"):
            return list, (), (item.index.to_numpy().copy(), item.to_numpy().copy())
        if kind.__name__ == "MaskedArray" and kind.__module__.startswith("numpy"):
            return list, (), (item.data, sys.modules["numpy.ma"].getmaskarray(item))
        if kind is defaultdict:
            return list, (), _assigned(item)
        package = kind.__module__.partition(".")[0]
        if package != "numpy" and package not in sys.stdlib_module_names and not is_own_class(kind):
            return int, ()
        if not imported.is_ordinary(kind):
            return NotImplemented
        public = {
            name: it
            for name, it in vars(item).items()
            if name[:1] != "_" and not isinstance(getattr(kind, name, None), functools.cached_property)
        }
        return list, (), public


def _state(item: object, has_memo: bool = True) -> int | None:
    """Without a memo, equal objects give equal pickles, but a shared part is pickled each time, and a cycle fails."""
    pickler = _Pickler(checksum := _Checksum(), 5)
    pickler.fast = not has_memo
    try:
        pickler.dump(item)
    except Exception:
        return None
    return checksum.value


class Doubles:
    def __init__(self, call: tuple[Any, ...]) -> None:
        self._pairs: list[tuple[str, tuple[object, object], list[int | None]]] = []
        if (pairs := imported.take_unbound()) or registries.misfiled:
            registries.require_unused(used := used_by(call, _IMPLIED))
            self._pairs = [(name, pair, [*map(_state, pair)]) for name, pair in pairs if id(pair[1]) in used]

    def require_unchanged(self) -> None:
        for name, pair, before in self._pairs:
            if (now := [*map(_state, pair)]) == before or now[0] == now[1]:
                continue
            if (copy := _state(pair[0], False)) is None or copy != _state(pair[1], False):
                raise Error(
                    f"the task has changed {name} or your script's copy of it, and the other would miss that; write "
                    f"`{name}` in your script's functions, and pass what the program changes as an argument"
                )
