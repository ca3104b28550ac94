"""The cluster's files, for fsspec, and so for pandas, Arrow, Zarr and the rest.

A file appears whole when it is closed, or not at all. A reader keeps the version that it opened. Nothing
about names is cached, so what one client has done, every other sees at once.
"""

from __future__ import annotations

import collections
import contextlib
import errno
import functools
import os
import posixpath
import threading
import weakref
from collections.abc import Callable, Iterator
from datetime import datetime, timezone
from glob import has_magic
from pathlib import Path
from typing import Any, cast

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.config import apply_config
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.mapping import FSMap
from fsspec.spec import AbstractFileSystem
from fsspec.utils import isfilelike, tokenize

from . import _native, exits, signals, task, task_files
from .caches import patch_caches
from .client import find_access_file
from .copying import ends_of_copy, path_or_list, without_patterns_for_folders
from .errors import Error
from .local_files import local_path, local_paths, local_target
from .open_files import Compressed, File, Text, Transaction, details_of, lineage, open_transaction, pieces_of

# How many names one transaction moves or removes.
_NAMES_AT_ONCE = 1000
_THROUGH_WORKER = Path(os.devnull)
_WRITE_MODES = {"overwrite": "wb", "create": "xb"}


def _read(file: _native.Reader, start: int | None, end: int | None) -> bytes:
    return file.read(*slice(start, end).indices(file.size)[:2])


def _add_rename(steps: _native.Transaction, source: str, target: str) -> None:
    steps.rename(source, target)


def _outermost(paths: list[str]) -> list[str]:
    """Leaves out what goes along with a directory that is among them."""
    every = set(paths)
    return [path for path in paths if lineage(path) & every == {path}]


def _listed(system: AbstractFileSystem, path: Any) -> list[str]:
    return [
        system._strip_protocol(each) for each in ([path] if isinstance(path, (str, os.PathLike)) else path)
    ]


def _require_sources(system: AbstractFileSystem, paths: list[str], recursive: bool) -> None:
    """fsspec's `expand_path` may put other files in the place of one that is named, or leave that out."""
    for path in paths:
        if has_magic(path):
            # A pattern need not be a valid path.
            with contextlib.suppress(ValueError):
                if system.exists(path) and system.glob(path) != [path]:
                    why = (
                        "it is a name and also a pattern; use glob.escape, or rm_file, cat_file and the like"
                    )
                    raise OSError(errno.EINVAL, why, path)
        elif recursive:
            system.info(path)


def _require_whole_tree(folder: str, depth: int | None) -> None:
    """fsspec takes a local folder for empty if it cannot read it, or comes to it by a link."""
    with os.scandir(folder) as entries:
        inner = [entry for entry in entries if entry.is_dir() and depth != 1]
    for entry in inner:
        if entry.is_symlink():
            raise OSError(errno.EINVAL, "it is a link to a folder, which must be put by itself", entry.path)
        _require_whole_tree(entry.path, depth and depth - 1)


def _access_file(given: str | None) -> Path:
    """A function that names no access file goes through its worker.

    It must not fall back on the file of `tablestack up`, which is either hidden or another cluster's.
    """
    if task.is_within_an_interpreter() and not (given or os.environ.get("TABLESTACK_CLUSTER")):
        return _THROUGH_WORKER
    return find_access_file(given)


class _SharedWhileInUse(type(AbstractFileSystem)):  # type: ignore[misc]
    """Gives the same instance for the same cluster, since `fsspec.generic` compares file systems by identity.

    fsspec's own cache goes by the arguments, which can mean another cluster later, and never frees a connection.
    """

    _in_use: weakref.WeakValueDictionary[str, Any] = weakref.WeakValueDictionary()

    def __call__(cls, *args: Any, **options: Any) -> Any:
        if options.get("skip_instance_cache"):
            return super().__call__(*args, **options)
        settings = apply_config(cls, options)
        access_file = _access_file(args[0] if args else settings.get("access_file"))
        try:
            version = access_file.stat()
        except OSError:
            return super().__call__(*args, **options)
        key = tokenize(cls, os.getpid(), access_file, version.st_ino, version.st_ctime_ns, args, settings)
        if (system := cls._in_use.get(key)) is None:
            system = cls._in_use.setdefault(key, super().__call__(*args, **options))
        return system


class FileSystem(AbstractFileSystem, metaclass=_SharedWhileInUse):  # type: ignore[misc]
    """Serves `tablestack:///path`. It finds its cluster as `Client` does.

    Failed blocks. A `with` block that raises saves nothing. If a context manager then calls `close`, that call
    raises, unless the manager is Python's own or a well-known wrapper's. To save there, use `with file:`.
    `sys.exit(0)` is no failure, unless SIGTERM, SIGINT or an exit by another signal's handler has come. Nor is the
    closing of a generator, even by a consumer that has failed.

    Patterns. `rm`, `mv`, `copy`, `get`, `put` and `cat` take a path with `*`, `?` or `[` for a pattern. They
    refuse a path that is also a name, if the two meanings differ. Use `glob.escape`, or `rm_file` and the like.
    A pattern that ends in `/` matches only directories.

    Copies. The files of a list all go to the top of the target, so two of one name are refused. With a list of
    targets, each source goes to its own. A recursive `put` refuses a link to a folder, and a copy refuses to
    overwrite a file that it has yet to read. `mv("/day/", "/archive")` moves what `/day` holds.

    Transactions. Their files wait in temporary files. A generator that is closed inside a transaction saves
    nothing, and counts as a failed save.

    Caches. A cache such as `simplecache::` may give a reader an old copy. `r+` and `a+` fetch the file anew and
    replace it at `close`, and need fsspec 2026.2. A cache's own transaction saves one file after another, and
    refuses an append, `r+` and a compressed `open`.
    """

    protocol = "tablestack"
    root_marker = "/"
    cachable = False

    def __init__(self, access_file: str | None = None, *, timeout: float = 30, **options: Any) -> None:
        super().__init__(**options)
        self._access_file = _access_file(access_file)
        if self._access_file is _THROUGH_WORKER:
            self._connection = cast(_native.Connection, task_files.Connection())
        else:
            self._connection = _native.Connection(self._access_file, timeout)
        self._timeout = timeout

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        path = super()._strip_protocol(path)
        _native.refuse_url(path)
        return posixpath.normpath("/" + path.lstrip("/"))

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        try:
            details = details_of(path, self._connection.stat(path))
        except NotADirectoryError as error:
            self._require_no_link_towards(path)
            raise FileNotFoundError(errno.ENOENT, error.strerror) from None
        if details["type"] == "file" and not details["size"] and self._why_special(path):
            # Some readers never open a file whose size is 0.
            details["size"] = None
        return details

    def du(
        self,
        path: str,
        total: bool = True,
        maxdepth: int | None = None,
        withdirs: bool = False,
        **options: Any,
    ) -> Any:
        """A link has no size, and counts as empty."""
        found = super().du(path, False, maxdepth, withdirs, **options)
        sizes = {name: size or 0 for name, size in found.items()}
        return sum(sizes.values()) if total else sizes

    def _why_special(self, path: str) -> str | None:
        """Why this cannot be read, if it is a link or a pipe that a mount has made."""
        try:
            self._connection.open(path)
        except OSError as error:
            return error.strerror if error.errno == errno.EINVAL else None
        return None

    def _require_no_link_towards(self, path: str) -> None:
        """It raises no `OSError`, which fsspec would take for a missing file or an empty directory."""
        for each in lineage(path):
            if why := self._why_special(each):
                raise Error(why)

    def _kind(self, path: str) -> str | None:
        """fsspec's own `exists` takes any error for a no, and so an outage for a missing file."""
        try:
            return self.info(path)["type"]  # type: ignore[no-any-return]
        except FileNotFoundError:
            return None

    def _inode(self, path: str) -> int | None:
        try:
            return self.info(path)["ino"]  # type: ignore[no-any-return]
        except FileNotFoundError:
            return None

    def exists(self, path: str, **options: Any) -> bool:
        return self._kind(path) is not None

    def isfile(self, path: str) -> bool:
        return self._kind(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._kind(path) == "directory"

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            found = [
                details_of(posixpath.join(path, name), stat) for name, stat in self._connection.entries(path)
            ]
        except NotADirectoryError:
            self._require_no_link_towards(path)
            found = [self.info(path)]
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
            # Another directory has taken its place. `walk` and `find` would take the error for an empty one.
            return self.ls(path, detail)
        return found if detail else [details["name"] for details in found]

    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> Any:
        if options.get("assume_literal"):
            paths = _listed(self, path)
        else:
            paths = _listed(self, without_patterns_for_folders(self, path))
            _require_sources(self, paths, recursive)
        return super().expand_path(paths, recursive, maxdepth, **options)

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if not create_parents:
            self.info(self._parent(path))
        self._connection.make_directory(self._strip_protocol(path), False)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self._connection.make_directory(self._strip_protocol(path), exist_ok)

    def rmdir(self, path: str) -> None:
        self._require_free([self._strip_protocol(path)])
        self._connection.remove_directory(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        self._delete([self._strip_protocol(path)], recursive=False)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        """Without `maxdepth`, each directory goes with all that it holds, at one instant."""
        if path == []:
            return
        found = self.expand_path(path, recursive=recursive and maxdepth is not None, maxdepth=maxdepth)
        if maxdepth is None:
            return self._delete(_outermost(found), recursive)
        directories = {each for each in found if self.isdir(each)}
        self._delete([each for each in found if each not in directories], recursive=False)
        self._remove_empty(sorted(directories, reverse=True))

    def _delete(self, paths: list[str], recursive: bool) -> None:
        self._change_names([(path,) for path in paths], lambda steps, path: steps.delete(path, recursive))

    def _remove_empty(self, directories: list[str]) -> None:
        for directory in directories:
            try:
                self.rmdir(directory)
            except OSError as error:
                if error.errno not in (errno.ENOTEMPTY, errno.ENOENT):
                    raise

    def _require_free(self, paths: list[str]) -> None:
        """Moves and removals happen at once. No failed block would undo them, and they would miss a file that is yet to appear."""
        if self._intrans:
            raise Error("a transaction cannot move or remove anything; do that before or after its block")
        for file in exits.open_files(self._connection.cluster):
            # To another thread's file, this is what another client's change would be.
            if file._opening.thread == threading.get_ident() and not lineage(file.path).isdisjoint(paths):
                raise OSError(
                    errno.EBUSY,
                    "it is still being written; close it before it is moved or removed",
                    file.path,
                )

    def _change_names(self, changes: list[tuple[str, ...]], add: Callable[..., None]) -> None:
        self._require_free([change[0] for change in changes])
        for start in range(0, len(changes), _NAMES_AT_ONCE):
            steps = self._connection.transaction(changes[start][-1])
            for change in changes[start : start + _NAMES_AT_ONCE]:
                add(steps, *change)
            steps.commit()

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        """It only renames. So no bytes are copied, and no file is lost, whatever others do meanwhile."""
        path1, path2 = path_or_list(path1), path_or_list(path2)
        is_one = isinstance(path1, str) and not has_magic(path1)
        if is_one and not str(path1).endswith("/"):
            source, target = self._strip_protocol(path1), self._strip_protocol(path2)
            if source != target and (str(path2).endswith("/") or self.isdir(target)):
                target = posixpath.join(target, posixpath.basename(source))
            if maxdepth is None:
                return self._change_names([(source, target)], _add_rename)
            pairs = [(source, target)]
        elif is_one:
            pairs = [(self._strip_protocol(path1), self._strip_protocol(path2))]
            if self.isfile(path1):
                raise NotADirectoryError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), path1)
        else:
            pairs = self._pair_up(path1, path2, recursive, maxdepth)
        emptied: list[str] = []
        self._rename([move for pair in pairs for move in self._renames(*pair, maxdepth, emptied)])
        self._remove_empty(emptied)

    def _pair_up(
        self, path1: Any, path2: Any, recursive: bool, maxdepth: int | None
    ) -> list[tuple[str, str]]:
        """Where each of a list or of a pattern's matches goes. It is where fsspec would copy it."""
        if isinstance(path2, list):
            return list(zip(self._strip_protocol([*path1]), self._strip_protocol([*path2]), strict=True))
        target, found = self._strip_protocol(path2), self.expand_path(path1, maxdepth=maxdepth)
        if isinstance(path1, list):
            return [(each, posixpath.join(target, posixpath.basename(each))) for each in _outermost(found)]
        if not recursive or maxdepth is not None:
            found = [each for each in found if not self.isdir(each)]
        if not found:
            raise IsADirectoryError(errno.EISDIR, "it matches only directories; say recursive=True", path1)
        base = posixpath.commonpath(found) if len(found) > 1 else posixpath.dirname(found[0])
        return [
            (each, self._strip_protocol(f"{target}/{each.removeprefix(base)}")) for each in _outermost(found)
        ]

    def _renames(
        self, source: str, target: str, depth: int | None, emptied: list[str]
    ) -> Iterator[tuple[str, ...]]:
        """A directory moves whole, unless it must be merged with another or only its top is to go."""
        if source == target or depth is None and not self.isdir(target) or not self.isdir(source):
            yield source, target
        elif depth != 0:
            for child in self.ls(source, detail=False):
                place = posixpath.join(target, posixpath.basename(child))
                yield from self._renames(child, place, depth and depth - 1, emptied)
            emptied.append(source)

    def _rename(self, pairs: list[tuple[str, ...]]) -> None:
        sources = {source for source, target in pairs if source != target}
        targets = collections.Counter(target for _, target in pairs)
        for source, target in pairs:
            if source != target and (lineage(target) & sources or targets[target] > 1):
                raise OSError(errno.EINVAL, "the move would overwrite what it moves", target)
        self._change_names(pairs, _add_rename)

    def copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: Any = None,
        on_error: Any = None,
        **options: Any,
    ) -> None:
        """Unless it is told otherwise, fsspec leaves out a file that has gone meanwhile, and says nothing."""
        path1, path2 = ends_of_copy(self, path1, self, path2, recursive, maxdepth)
        super().copy(path1, path2, recursive, maxdepth, on_error or "raise", **options)

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        lpath = local_paths(path_or_list(lpath))
        rpath, lpath = ends_of_copy(self, rpath, LocalFileSystem(), lpath, recursive, maxdepth)
        super().get(rpath, lpath, recursive, callback, maxdepth, **options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        local, lpath, rpath = LocalFileSystem(), local_paths(path_or_list(lpath)), path_or_list(rpath)
        paths = _listed(local, lpath)
        if isinstance(lpath, str) or isinstance(rpath, str):
            _require_sources(local, paths, recursive)
            paths = _outermost(local.expand_path(paths, maxdepth=maxdepth)) if recursive else []
        for folder in filter(os.path.isdir, paths if recursive else []):
            _require_whole_tree(folder, maxdepth)
        lpath, rpath = ends_of_copy(local, lpath, self, rpath, recursive, maxdepth)
        super().put(lpath, rpath, recursive, callback, maxdepth, **options)

    def cp_file(self, path1: str, path2: str, mode: str = "overwrite", **options: Any) -> None:
        try:
            source = self._connection.open(self._strip_protocol(path1))
        except IsADirectoryError:
            return self.makedirs(path2, exist_ok=True)
        with self.open(path2, _WRITE_MODES[mode]) as target:
            for piece in pieces_of(source):
                target.write(piece)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        return _read(self._connection.open(self._strip_protocol(path)), start, end)

    def cat_ranges(
        self,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: Any = None,
        on_error: str = "return",
        **options: Any,
    ) -> list[bytes | Exception]:
        """All the ranges of one file are of one version."""
        starts, ends = (it if isinstance(it, list) else [it] * len(paths) for it in (starts, ends))
        open_once, found = functools.cache(self._connection.open), list[bytes | Exception]()
        for path, start, end in zip(self._strip_protocol(paths), starts, ends, strict=True):
            try:
                found.append(_read(open_once(path), start, end))
            except Exception as error:
                if on_error != "return":
                    raise
                found.append(error)
        return found

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, _WRITE_MODES[mode], **options) as file:
            file.write(value)

    def put_file(
        self,
        lpath: str,
        rpath: str,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        if os.path.isdir(lpath := local_path(lpath)):
            return self.makedirs(rpath, exist_ok=True)
        source = _native.LocalSource(lpath)
        with self.open(rpath, _WRITE_MODES[mode], **options) as file:
            callback.set_size(source.size)
            while piece := source.read():
                file.write(piece)
                callback.relative_update(len(piece))

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = DEFAULT_CALLBACK,
        outfile: Any = None,
        **options: Any,
    ) -> None:
        """The local file is replaced only by a whole copy."""
        if isinstance(lpath, (str, os.PathLike)):
            lpath = local_path(lpath)
        if outfile is not None or isfilelike(lpath) or self.isdir(rpath):
            super().get_file(rpath, lpath, callback, outfile, **options)
            return
        with self.open(rpath, "rb", **options) as source:
            os.makedirs(os.path.dirname(os.path.abspath(lpath)), exist_ok=True)
            with local_target(lpath) as target:
                callback.set_size(getattr(source, "size", None))
                while piece := source.read(self.blocksize):
                    target.write(piece)
                    callback.relative_update(len(piece))

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        try:
            self.pipe_file(path, b"", "overwrite" if truncate else "create", **options)
        except FileExistsError:
            raise NotImplementedError("the time of a file cannot be set here") from None

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if "r" not in mode and "b" not in mode:
            text = {key: options.pop(key) for key in ("encoding", "errors", "newline") if key in options}
            binary = mode.replace("t", "") + "b"
            file = self.open(path, binary, block_size, cache_options, compression, **options)
            try:
                return Text(file, **text)
            except BaseException as error:
                file.end_block(file, error)
                raise
        if compression is None or "r" in mode:
            return super().open(path, mode, block_size, cache_options, compression, **options)
        compression = get_compression(str(path), compression)
        if compression == "zip" and "a" in mode:
            raise ValueError("an append to a zip archive would hide what it holds; use gzip, bz2 or xz")
        file = self.open(path, mode, block_size, cache_options, **options)
        try:
            return Compressed(compr[compression](file, mode="w"), file)
        except BaseException:
            file.discard()
            raise

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any) -> File:
        return File(self, path, mode, block_size or "default", **options)

    def get_mapper(
        self, root: str = "", check: bool = False, create: bool = False, missing_exceptions: Any = None
    ) -> _Mapping:
        return _Mapping(root, self, check, create, missing_exceptions)

    def _open_transaction(self) -> Transaction | None:
        """Threads share a file system, and one's failure must not undo another's writes."""
        return open_transaction(self._connection.cluster)

    @property
    def _intrans(self) -> bool:
        return self._open_transaction() is not None

    @_intrans.setter
    def _intrans(self, _: bool) -> None:
        """fsspec keeps one flag for all threads."""

    @property
    def transaction(self) -> Transaction:
        return self._open_transaction() or Transaction(self)

    def start_transaction(self) -> Transaction:
        (transaction := self.transaction).start()
        return transaction

    def end_transaction(self) -> None:
        if not (transaction := self._open_transaction()):
            raise Error("this thread has begun no transaction")
        transaction.complete()

    def invalidate_cache(self, path: str | None = None) -> None:
        """Nothing is cached."""


class _Mapping(FSMap):  # type: ignore[misc]
    """fsspec's own takes a key for a pattern, and any error of a removal for a missing key."""

    def __getitem__(self, key: str, default: Any = None) -> Any:
        try:
            return self.fs.cat_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            if default is None:
                raise KeyError(key) from error
            return default

    def getitems(self, keys: list[str], on_error: str = "raise") -> dict[str, Any]:
        """Only a key that is missing is omitted."""
        found = {}
        for key in keys:
            try:
                found[key] = self[key]
            except Exception as error:
                if on_error == "return":
                    found[key] = error
                elif on_error == "raise" or not isinstance(error, KeyError):
                    raise
        return found

    def __delitem__(self, key: str) -> None:
        try:
            self.fs.rm_file(self._key_to_str(key))
        except self.missing_exceptions as error:
            raise KeyError(key) from error

    def delitems(self, keys: list[str]) -> None:
        self.fs._delete([self.fs._strip_protocol(self._key_to_str(key)) for key in keys], recursive=False)

    def clear(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.fs._delete(
                self.fs.ls("/", detail=False) if self.root == "/" else [self.root], recursive=True
            )
        self.fs.makedirs(self.root, exist_ok=True)


def _make_plain_mappings_ours() -> None:
    """`fsspec.get_mapper`, Zarr and unpickling make a plain `FSMap`, and never ask the file system.

    Its `clear` swallows every exception, so nothing that the file system does could make it fail.
    """
    plain_init = FSMap.__init__

    @functools.wraps(plain_init)
    def init(self: Any, *args: Any, **kwargs: Any) -> None:
        plain_init(self, *args, **kwargs)
        if type(self) is FSMap and isinstance(self.fs, FileSystem):
            self.__class__ = _Mapping

    FSMap.__init__ = init


_make_plain_mappings_ours()
patch_caches()
signals.watch()
