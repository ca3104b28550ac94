"""Where each source of a `copy`, `get` or `put` goes.

It is where fsspec would put it, but for its slips. It sorts sources that are not a `list`, and not their targets. It
stops at the end of the shorter of two lists, and copies no tree in them. It treats a `Path` as a list. And with
`maxdepth` it takes for the top of a tree whatever the paths of its files have in common.
"""

from __future__ import annotations

import errno
import os
import posixpath
from glob import escape, has_magic
from typing import Any

from fsspec.spec import AbstractFileSystem
from fsspec.utils import other_paths

Pairs = list[tuple[Any, Any]]


def path_or_list(paths: Any) -> str | list[Any]:
    return os.fspath(paths) if isinstance(paths, (str, os.PathLike)) else list(paths)


def without_patterns_for_folders(system: AbstractFileSystem, paths: Any) -> list[Any]:
    """A pattern that ends in `/` gives way to the directories that it matches. fsspec's `expand_path` adds the files."""
    given, found = path_or_list(paths), []
    for path in [given] if isinstance(given, str) else given:
        if (
            isinstance(path, str)
            and has_magic(path)
            and path.endswith(("/", "/."))
            and not _is_a_name(system, path)
        ):
            matches = system.glob(system._strip_protocol(path.removesuffix(".")))
            found += [escape(match) for match in matches if system.isdir(match)]
        else:
            found.append(path)
    if given and not found:
        raise FileNotFoundError(errno.ENOENT, "no directory matches it", given)
    return found


def _is_a_name(system: AbstractFileSystem, pattern: str) -> bool:
    """Such a path stays as it is, to be refused if its two meanings differ."""
    try:
        return bool(system.exists(system._strip_protocol(pattern.removesuffix("."))))
    except ValueError:
        return False


def ends_of_copy(
    origin: AbstractFileSystem,
    sources: Any,
    destination: AbstractFileSystem,
    targets: Any,
    recursive: bool,
    maxdepth: int | None,
) -> tuple[list[Any], list[Any]]:
    """Two lists, which fsspec copies name by name."""
    sources, targets = path_or_list(sources), path_or_list(targets)
    if isinstance(targets, str):
        pairs = _to_one_path(origin, sources, destination, targets, recursive, maxdepth)
    elif isinstance(sources, str):
        pairs = _side_by_side(_expanded(origin, sources, recursive, maxdepth), targets)
    else:
        pairs = []
        for source, target in _side_by_side(sources, targets):
            is_tree = recursive and origin.isdir(source)
            pairs += _tree(origin, source, target, maxdepth) if is_tree else [(source, target)]
    pairs = list(dict.fromkeys(pairs))
    _require_own_targets(origin, pairs)
    if origin is destination:
        _require_unwritten_sources(origin, pairs)
    return [source for source, _ in pairs], [target for _, target in pairs]


def _side_by_side(sources: list[Any], targets: list[Any]) -> Pairs:
    if len(sources) != len(targets):
        raise ValueError(f"there are {len(sources)} sources for {len(targets)} targets")
    return list(zip(sources, targets))


def _to_one_path(
    origin: AbstractFileSystem,
    sources: str | list[Any],
    destination: AbstractFileSystem,
    target: str,
    recursive: bool,
    maxdepth: int | None,
) -> Pairs:
    place = destination._strip_protocol(target)
    if isinstance(sources, list):
        found = origin.expand_path(without_patterns_for_folders(origin, sources), recursive, maxdepth)
        return [(each, posixpath.join(place, posixpath.basename(each))) for each in found]
    if has_magic(top := origin._strip_protocol(sources)):
        found = _expanded(origin, sources, recursive, maxdepth)
        return list(zip(found, other_paths(found, place, exists=len(found) == 1))) if found else []
    is_tree = origin.isdir(top)
    means_contents = is_tree and posixpath.basename(sources) in ("", ".", "..")
    if not means_contents and (target.endswith("/") or destination.isdir(place)):
        place = posixpath.join(place, posixpath.basename(top))
    if is_tree:
        return _tree(origin, top, place, maxdepth) if recursive else []
    return [(top, place)]


def _expanded(origin: AbstractFileSystem, source: str, recursive: bool, maxdepth: int | None) -> list[str]:
    found = origin.expand_path(without_patterns_for_folders(origin, source), recursive, maxdepth)
    return _copied(origin, found, recursive and maxdepth is None)


def _tree(origin: AbstractFileSystem, top: Any, target: Any, maxdepth: int | None) -> Pairs:
    top, target = origin._strip_protocol(top), os.fspath(target).rstrip("/")
    found = _copied(origin, sorted({top, *origin.find(top, maxdepth, withdirs=True)}), maxdepth is None)
    return [(each, target + each.removeprefix(top.rstrip("/")) or "/") for each in found]


def _copied(origin: AbstractFileSystem, found: list[str], is_whole: bool) -> list[str]:
    """Only a copy of whole trees has their empty directories."""
    return found if is_whole else [each for each in found if not origin.isdir(each)]


def _require_own_targets(origin: AbstractFileSystem, pairs: Pairs) -> None:
    first: dict[Any, Any] = {}
    for source, target in pairs:
        other = first.setdefault(target, source)
        if other != source and not (origin.isdir(other) and origin.isdir(source)):
            raise OSError(errno.EINVAL, f"its copy would overwrite that of {other}", source)


def _require_unwritten_sources(system: AbstractFileSystem, pairs: Pairs) -> None:
    written = set()
    for source, target in (system._strip_protocol([*pair]) for pair in pairs):
        if source in written and system.isfile(source):
            raise OSError(errno.EINVAL, "the copy would overwrite it before it has read it", source)
        if source != target:
            written.add(target)
