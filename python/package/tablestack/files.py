"""The cluster's files, for fsspec, and so for pandas, Arrow, Zarr and the rest.

A file appears whole when it is closed, or not at all. A reader keeps the version that it opened. Nothing
about names is cached, so what one client has done, every other sees at once.
"""

from __future__ import annotations

import collections
import dis
import errno
import os
import posixpath
import sys
import traceback
from datetime import datetime, timezone
from glob import has_magic
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from . import _native
from .client import find_access_file

if TYPE_CHECKING:
    from ._native import _Stat

_COPY_BYTES = 16 << 20


def _details(path: str, stat: _Stat) -> dict[str, Any]:
    size, inode, written = stat
    kind = "directory" if size is None else "file"
    return {"name": path, "type": kind, "size": size or 0, "ino": inode, "mtime": written}


def _copy(source: _native.Reader, target: _native.Writer) -> None:
    for start in range(0, source.size, _COPY_BYTES):
        target.write(source.read(start, start + _COPY_BYTES))


def _is_leaving_a_block() -> bool:
    """Whether this call comes from a `with` block that has raised, and not from a handler that means to save."""
    frames = (frame for frame, _ in traceback.walk_stack(None))
    return any(dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START" for frame in frames)


class FileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Serves `tablestack:///path`. It finds its cluster as `Client` does."""

    protocol = "tablestack"
    root_marker = "/"
    # The same arguments can mean another cluster later, since the environment has a say.
    cachable = False

    def __init__(self, access_file: str | None = None, *, timeout: float = 30, **options: Any) -> None:
        super().__init__(**options)
        self._connection = _native.Connection(find_access_file(access_file), timeout)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return posixpath.normpath("/" + super()._strip_protocol(path).lstrip("/"))

    def info(self, path: str, **options: Any) -> dict[str, Any]:
        path = self._strip_protocol(path)
        try:
            return _details(path, self._connection.stat(path))
        except NotADirectoryError as error:
            raise FileNotFoundError(errno.ENOENT, error.strerror) from None

    def _kind(self, path: str) -> str | None:
        """fsspec's own `exists` takes any error for a no, and so an outage for a missing file."""
        try:
            return self.info(path)["type"]  # type: ignore[no-any-return]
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
                _details(posixpath.join(path, name), stat) for name, stat in self._connection.entries(path)
            ]
        except NotADirectoryError:
            found = [self.info(path)]
        return found if detail else [details["name"] for details in found]

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], timezone.utc)

    def mkdir(self, path: str, create_parents: bool = True, **options: Any) -> None:
        if not create_parents:
            self.info(self._parent(path))
        self._connection.make_directory(self._strip_protocol(path), False)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        self._connection.make_directory(self._strip_protocol(path), exist_ok)

    def rmdir(self, path: str) -> None:
        self._connection.remove_directory(self._strip_protocol(path))

    def rm_file(self, path: str) -> None:
        self._connection.delete(self._strip_protocol(path), False)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        """Without `maxdepth`, each directory goes with all that it holds, in one transaction."""
        found = self.expand_path(path, recursive=recursive and maxdepth is not None, maxdepth=maxdepth)
        for each in reversed(found):
            if maxdepth is None or not self.isdir(each):
                self._connection.delete(each, recursive and maxdepth is None)
            elif not self.ls(each):
                self.rmdir(each)

    def mv(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: Any = None, **options: Any
    ) -> None:
        """One file or directory moves atomically, and keeps its bytes where they are."""
        if isinstance(path1, list) or has_magic(str(path1)) or maxdepth or str(path1).endswith("/"):
            return self._move_each(self._pairs(path1, path2, recursive, maxdepth))
        source, target = self._strip_protocol(path1), self._strip_protocol(path2)
        if source != target and (str(path2).endswith("/") or self.isdir(target)):
            target = posixpath.join(target, posixpath.basename(source))
        self._connection.rename(source, target)

    def _pairs(self, path1: Any, path2: Any, recursive: bool, maxdepth: Any) -> dict[str, str]:
        """Where fsspec would copy each file and directory."""
        pairs: dict[str, str] = {}
        rehearsal = object.__new__(FileSystem)
        rehearsal.__dict__.update(vars(self), cp_file=pairs.__setitem__)
        rehearsal.copy(path1, path2, recursive=recursive, maxdepth=maxdepth, on_error="raise")
        return {
            self._strip_protocol(source): self._strip_protocol(target) for source, target in pairs.items()
        }

    def _move_each(self, pairs: dict[str, str]) -> None:
        """Deletes only what it has copied, and refuses a move in which that could be the last copy."""
        moves = {source: target for source, target in pairs.items() if source != target}
        targets = collections.Counter(pairs.values())
        for source, target in moves.items():
            is_inside = any(str(above) in moves for above in [target, *PurePosixPath(target).parents])
            if is_inside or targets[target] > 1 and not self.isdir(source):
                raise OSError(errno.EINVAL, "the move would overwrite what it moves", target)
        for source, target in moves.items():
            self.cp_file(source, target)
        for source in sorted(moves, reverse=True):
            if not self.isdir(source):
                self.rm_file(source)
            elif not self.ls(source):
                self.rmdir(source)

    def cp_file(self, path1: str, path2: str, **options: Any) -> None:
        try:
            source = self._connection.open(self._strip_protocol(path1))
        except IsADirectoryError:
            return self.makedirs(path2, exist_ok=True)
        target = self._connection.create(self._strip_protocol(path2), True)
        _copy(source, target)
        target.commit()

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        file = self._connection.open(self._strip_protocol(path))
        return file.read(*slice(start, end).indices(file.size)[:2])

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any) -> File:
        return File(self, path, mode, block_size or "default", **options)


class File(AbstractBufferedFile):  # type: ignore[misc]
    """To append is to write the file anew, so of two programs that do so at once, only the last counts."""

    def __init__(self, fs: FileSystem, path: str, mode: str, block_size: int | str, **options: Any) -> None:
        self._writer: _native.Writer | None = None
        self._handled_at_open = sys.exc_info()[1]
        if mode == "rb":
            self._reader = fs._connection.open(path)
            options["size"] = self._reader.size
        elif mode == "xb" and fs.exists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        super().__init__(fs, path, mode, block_size, **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._reader.read(start, end)

    def _initiate_upload(self) -> None:
        writer = self.fs._connection.create(self.path, self.mode != "xb")
        if self.mode == "ab" and self.fs.exists(self.path):
            _copy(self.fs._connection.open(self.path), writer)
        self._writer = writer

    def _upload_chunk(self, final: bool = False) -> bool:
        if self._writer:
            self._writer.write(self.buffer.getvalue())
        if final and self.autocommit:
            self.commit()
        return True

    def commit(self) -> None:
        if self._writer:
            writer, self._writer = self._writer, None
            writer.commit()

    def discard(self) -> None:
        self._writer, self.forced, self.closed = None, True, True

    def close(self) -> None:
        """What wraps a file for text or compression only closes it, also when its block has raised."""
        if (
            sys.exc_info()[1] not in (None, self._handled_at_open)
            and self.writable()
            and _is_leaving_a_block()
        ):
            self.discard()
        super().close()

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """A block that raises leaves no half of a file."""
        if kind is not None and self.writable():
            self.discard()
        self.close()
