"""Telling a repeat of a call from a different call with the same id.

The pickles of equal calls differ from one process to the next: in the order of sets and dicts, in which equal objects
are one object, and in the ids of classes and tasks. The digest leaves all that out, and knows a task with a made-up id
by its call. Two such tasks of equal calls differ only for one caller, which keeps an exact digest for that.
Each object is described once, without its parts, and its digest is made from that and from theirs.
"""

from __future__ import annotations

import copy
import dis
import hashlib
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import cloudpickle

from .calls import Caller, Options, origin_of
from .randomness import reference_to

_DIGEST_BYTES = 8
# A text up to this length is described as a piece of what holds it.
_SHORT = 256
# Ends the walk through an object that makes up new parts for ever.
_MAX_DEPTH = 100_000
# The flag of a class that was made while the program ran.
_HEAP_TYPE = 1 << 9
# Where pydantic moves the attributes that a class declares.
_DECLARATIONS = "__pydantic_fields__", "__private_attributes__"


def _hash(*pieces: bytes) -> bytes:
    return hashlib.blake2b(b"".join(pieces), digest_size=_DIGEST_BYTES).digest()


@dataclass(slots=True)
class _Node:
    # Held so that no other object gets its `id`.
    item: object
    own: bytes
    parts: list[Any]
    is_ordered: bool = True
    digest: bytes = b""
    # False while the digest lacks a part, as it does in and above a cycle.
    is_final: bool = False

    def combined(self, nodes: dict[int, _Node]) -> bytes:
        digests = [nodes[id(part)].digest for part in self.parts]
        return _hash(self.own, *(digests if self.is_ordered else sorted(digests)))


class _Hasher:
    def restart(self, kind: bytes) -> None:
        self.hash = hashlib.blake2b(digest_size=_DIGEST_BYTES, person=kind)

    def write(self, data: Any) -> None:
        self.hash.update(data.raw() if hasattr(data, "raw") else data)


class _Describer(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, task_of: Callable[[object], str | None], is_exact: bool) -> None:
        self._hasher, self._task_of, self._is_exact = _Hasher(), task_of, is_exact
        self.is_complete = True
        super().__init__(self._hasher, 5)
        self.fast = True

    def describe(self, item: Any) -> _Node:
        if isinstance(item, (set, frozenset)):
            return _Node(item, _hash(b"set"), list(item), is_ordered=False)
        if type(item) in (dict, defaultdict):
            factory = [item.default_factory] if type(item) is defaultdict else []
            return _Node(item, _hash(b"dict"), [*item.items(), *factory], is_ordered=False)
        kind, essence = self._essence(item)
        self._hasher.restart(kind)
        self._parts: list[Any] = []
        self._has_begun = False
        self.dump(essence)
        return _Node(item, self._hasher.hash.digest(), self._parts)

    def persistent_id(self, item: Any) -> object:
        if not self._has_begun:
            self._has_begun = True
            return None
        kind = type(item)
        if item is None or kind in (int, float, bool) or (kind in (str, bytes) and len(item) <= _SHORT):
            return None
        self._parts.append(item)
        return 0

    def _essence(self, item: Any) -> tuple[bytes, object]:
        if isinstance(item, CodeType):
            return b"code", (item.co_code, item.co_consts, item.co_names)
        if isinstance(item, FunctionType):
            return b"function", _name(item) if _is_importable(item) else _definition(item)
        if isinstance(item, type):
            return b"class", _name(item) if _is_importable(item) else (item.__name__, _members(item))
        if isinstance(item, ModuleType):
            return b"module", item.__name__
        if isinstance(item, TypeVar):
            return b"type variable", (item.__name__, item.__bound__, item.__constraints__)
        if item is not None and (reference := reference_to(item)):
            return b"generator", reference
        if (id := self._task_of(item)) is not None:
            self.is_complete &= origin_of(item) == id.encode()
            return b"task", id if self._is_exact else origin_of(item)
        return b"", item


def _name(item: FunctionType | type) -> tuple[str, str]:
    return item.__module__, item.__qualname__


def _is_importable(item: FunctionType | type) -> bool:
    found: object = sys.modules.get(item.__module__)
    for step in item.__qualname__.split("."):
        found = getattr(found, step, None)
    return item.__module__ != "__main__" and found is item


def _definition(function: FunctionType) -> object:
    cells = [cell.cell_contents for cell in function.__closure__ or () if _is_filled(cell)]
    code, scope = function.__code__, function.__globals__
    used = {key: scope[key] for key in _global_names(code) if key in scope}
    return _name(function), code, function.__defaults__, function.__kwdefaults__, cells, used


def _members(kind: type) -> object:
    """Leaves out what Python and its libraries keep in a class, which need not survive a journey."""
    if not kind.__flags__ & _HEAP_TYPE:
        return None
    members = {
        name: value
        for name, value in vars(kind).items()
        if isinstance(
            value.__func__ if isinstance(value, (staticmethod, classmethod)) else value, FunctionType
        )
        or name in _DECLARATIONS
        or not (name.endswith("_") and name.startswith("_") or name == "_abc_impl")
    }
    return kind.__bases__, members


def _global_names(code: CodeType) -> Iterator[str]:
    yield from (it.argval for it in dis.get_instructions(code) if it.opname == "LOAD_GLOBAL")
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _global_names(constant)


def _is_filled(cell: CellType) -> bool:
    try:
        return cell.cell_contents is not cell
    except ValueError:
        return False


def _digest(item: object, describer: _Describer) -> bytes:
    root = describer.describe(item)
    nodes, path = {id(item): root}, [(root, iter(root.parts))]
    while path:
        node, parts = path[-1]
        for part in parts:
            if id(part) not in nodes:
                if len(path) > _MAX_DEPTH:
                    raise RecursionError("the call is nested too deeply")
                nodes[id(part)] = new = describer.describe(part)
                path.append((new, iter(new.parts)))
                break
        else:
            path.pop()
            if all(nodes[id(part)].is_final for part in node.parts):
                node.digest, node.is_final = node.combined(nodes), True
    return root.digest if root.is_final else _digest_of_cycles(root, nodes)


def _digest_of_cycles(root: _Node, nodes: dict[int, _Node]) -> bytes:
    """Each round looks one step deeper from every object, until that tells no more of them apart."""
    unsettled = [node for node in nodes.values() if not node.is_final]
    for node in unsettled:
        node.digest = node.own
    before, distinct = 0, {node.own for node in unsettled}
    while len(distinct) > before:
        digests = [node.combined(nodes) for node in unsettled]
        for node, digest in zip(unsettled, digests):
            node.digest = digest
        before, distinct = len(distinct), set(digests)
    return _hash(root.digest, *sorted(distinct))


@contextmanager
def identified(
    options: Options,
    caller: Caller,
    function: Callable[..., object],
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
) -> Iterator[Options]:
    """The options for this very call, which the block adds."""
    call, digest, exact = (function, args, kwargs), None, None
    if (id := options.id) is not None:
        # Either the call cannot be sent at all, or it has a part that travels by reference.
        with suppress(Exception):
            digest = _digest(call, describer := _Describer(caller._task_of, is_exact=False))
            if not describer.is_complete:
                exact = _digest(call, _Describer(caller._task_of, is_exact=True))
    if digest is not None:
        options = copy.copy(options)
        options.needs = options.needs.identified(digest)
    if id is None or exact is None:
        yield options
        return
    if (first := caller.exact_digests.setdefault(id, exact)) != exact:
        raise ValueError(f'the job has a different task with the id "{id}"; give each task an id of its own')
    try:
        yield options
    except BaseException:
        if first is exact:
            del caller.exact_digests[id]
        raise
