"""Open files for fsspec, and the transactions in which several are saved together.

A plain write streams to the cluster, and gets its name at `close`. An append, or a file in a transaction, waits in a
temporary file instead, since it may have to be put after somebody else's bytes.
"""

from __future__ import annotations

import collections
import contextlib
import errno
import functools
import io
import itertools
import os
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import PurePosixPath
from types import FrameType
from typing import IO, TYPE_CHECKING, Any

import fsspec.transaction
from fsspec.core import PickleableTextIOWrapper
from fsspec.spec import AbstractBufferedFile

from . import _native, closing, exits
from .errors import Error
from .library_threads import acting_for

if TYPE_CHECKING:
    from ._native import _Stat
    from .files import FileSystem

_PIECE_BYTES = 16 << 20
# What an append meets if the file is saved, deleted or made by somebody else meanwhile.
_LOST_RACE = (errno.ESTALE, errno.ENOENT, errno.EEXIST)
# The open transactions, by their process, cluster and thread.
_transactions: dict[tuple[int, str, threading.Thread], Transaction] = {}


def details_of(path: str, stat: _Stat) -> dict[str, Any]:
    size, inode, written = stat
    kind = "directory" if size is None else "file"
    return {"name": path, "type": kind, "size": size or 0, "ino": inode, "mtime": written}


def pieces_of(reader: _native.Reader) -> Iterator[bytes]:
    for start in range(0, reader.size, _PIECE_BYTES):
        yield reader.read(start, start + _PIECE_BYTES)


def _makes_a_text_wrapper(frame: FrameType | None) -> bool:
    """Whether it is the constructor of a `TextIOWrapper` that asks if a file is seekable, and not the frame itself.

    It puts a byte-order mark in its place only if so. Others that are told so go back to change what they wrote.
    """
    if frame is None:
        return False
    code = frame.f_code
    if code in (Text.__init__.__code__, PickleableTextIOWrapper.__init__.__code__):
        return True
    return "TextIOWrapper" in code.co_names and "seekable" not in code.co_names


class File(exits.Wrappable, AbstractBufferedFile):  # type: ignore[misc]
    def __init__(self, fs: FileSystem, path: str, mode: str, block_size: int | str, **options: Any) -> None:
        self._writer: _native.Writer | None = None
        self._spool: IO[bytes] | None = None
        self._has_failed, self._process = False, os.getpid()
        # Threads may share a file, as they may one of Python's own. fsspec's buffers have no lock.
        self._lock = threading.RLock()
        self.compressor: IO[bytes] | None = None
        # Known once the file's own `with` block has ended.
        self._block_has_raised: bool | None = None
        if mode == "rb":
            self._reader = fs._connection.open(path)
            self.details = details_of(path, self._reader.stat)
            options["size"] = self.size
            # A pickled file is opened again with these options, and must not go on in another version.
            if options.setdefault("inode", self.details["ino"]) != self.details["ino"]:
                raise OSError(errno.ESTALE, "it has been replaced since it was opened", path)
        elif mode == "xb" and fs.exists(path):
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
        else:
            self._opening = closing.Opening()
        super().__init__(fs, path, mode, block_size, **options)
        self._transaction = None if self.autocommit or mode == "rb" else fs._open_transaction()
        if self._transaction:
            self._transaction.unclosed.append(self)
        elif self.autocommit and mode != "rb":
            exits.save_at_end(self, fs._connection.cluster)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return self._reader.read(start, end)

    def seekable(self) -> bool:
        return self.readable() or _makes_a_text_wrapper(sys._getframe().f_back)

    def tell(self) -> int:
        return self.size_before + self.loc  # type: ignore[no-any-return]

    @functools.cached_property
    def size_before(self) -> int:
        """What is appended to, when this is first asked. Others may yet append before this file is saved."""
        if self.mode != "ab":
            return 0
        size = 0
        for part in reversed(self._transaction.written if self._transaction else []):
            if part.path == self.path:
                size += part.loc
                if part.mode != "ab":
                    return size  # type: ignore[no-any-return]
        with contextlib.suppress(FileNotFoundError):
            size += self.fs.size(self.path)
        return size

    def read(self, length: int | None = -1) -> bytes:
        with self._lock:
            return super().read(length)  # type: ignore[no-any-return]

    def readuntil(self, char: bytes = b"\n", blocks: int | None = None) -> bytes:
        with self._lock:
            return super().readuntil(char, blocks)  # type: ignore[no-any-return]

    def write(self, data: Any) -> int:
        with self._lock:
            if self.closed and not self._has_failed and len(data):
                self._report_late_write()
            return super().write(data)  # type: ignore[no-any-return]

    def flush(self, force: bool = False) -> None:
        with self._lock:
            if self._block_has_raised:
                return
            if self._has_failed:
                raise OSError(errno.EIO, "an earlier write has failed, so it is not saved", self.path)
            try:
                super().flush(force)
            except BaseException as error:
                # Nobody knows how much of the buffer was taken.
                self._has_failed = True
                exits.forget(self)
                self._report_if_unheard(error)
                raise

    def _initiate_upload(self) -> None:
        if self.autocommit and self.mode != "ab":
            self._writer = self.fs._connection.create(self.path, self.mode != "xb")
        else:
            self._spool = tempfile.SpooledTemporaryFile(self.DEFAULT_BLOCK_SIZE)

    def _upload_chunk(self, final: bool = False) -> bool:
        if target := self._writer or self._spool:
            target.write(self.buffer.getvalue())
        if final and self._writer:
            self._writer.commit()
        elif final and self._transaction:
            self._transaction.unclosed.remove(self)
            self._transaction.written.append(self)
        elif final and self.autocommit:
            self._save_alone()
        return True

    def commit(self) -> None:
        """Saves a file that was opened with `autocommit=False`. In a transaction, only its end does."""
        if not self.closed:
            raise ValueError(f"{self.path} must be closed before it is committed")
        if self._transaction:
            raise ValueError(f"{self.path} is committed with its transaction")
        if self._has_failed:
            raise OSError(errno.EIO, "it was discarded, or a write has failed", self.path)
        if self._spool:
            self._save_alone()

    def _save_alone(self) -> None:
        try:
            _save(self.fs, [self])
        except BaseException:
            self._has_failed = True
            raise
        finally:
            self._drop_spool()

    def discard(self) -> None:
        self._writer, self.forced, self.closed, self._has_failed = None, True, True, True
        self._drop_spool()
        if self._transaction:
            for files in (self._transaction.unclosed, self._transaction.written):
                if self in files:
                    files.remove(self)

    def _drop_spool(self) -> None:
        if self._spool:
            spool, self._spool = self._spool, None
            spool.close()

    def _spooled(self) -> Iterator[bytes]:
        assert self._spool
        self._spool.seek(0)
        while piece := self._spool.read(_PIECE_BYTES):
            yield piece

    def _is_being_written(self) -> bool:
        return self.mode != "rb" and not self.closed

    def close(self) -> None:
        if self._is_being_written() and self._block_has_raised:
            self.discard()
        elif self._is_being_written() and self._block_has_raised is None:
            self._opening.discard_if_cut_short(self, self.fs)
        try:
            super().close()
        finally:
            self._writer = None

    def __del__(self) -> None:
        """In a cycle of garbage, this may come before the finalizers of what is wrapped around the file."""
        if self.closed or self._has_failed or self._process != os.getpid():
            return
        with exits.noting_loss():
            if self.compressor:
                self.compressor.close()
            self.close()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self.end_block(self, error)

    def end_block(self, outermost: io.IOBase, error: BaseException | None) -> None:
        """Closes this file by what is wrapped around it. A block that raises leaves no half of a file."""
        self._block_has_raised = exits.cuts_short(error)
        if self._block_has_raised and self._is_being_written():
            exits.tell_of_dropped_work(error, f"{self.path} is not saved")
        outermost.close()


class Text(io.TextIOWrapper):
    """It keeps no bytes back, since a file that is never closed may be finalized, and so saved, before it."""

    def __init__(self, buffer: File | Compressed, **options: Any) -> None:
        super().__init__(buffer, write_through=True, **options)  # type: ignore[arg-type]
        self._end_block, self._finalize = buffer.end_block, buffer.__del__

    def __del__(self) -> None:
        """The finalizer that it inherits would hide a failure to save."""
        if hasattr(self, "_finalize") and self.buffer is not None:
            self._finalize()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self._end_block(self, error)


class Compressed(io.BufferedIOBase):
    """Most compressors leave their file open. It would be saved only by its finalizer, whose errors nobody sees."""

    def __init__(self, compressor: IO[bytes], file: File) -> None:
        self._compressor, self._file, self.end_block = compressor, file, file.end_block
        file.compressor, self._written = compressor, 0

    def __del__(self) -> None:
        self._file.__del__()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self.end_block(self, error)

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return _makes_a_text_wrapper(sys._getframe().f_back)

    def tell(self) -> int:
        """What is appended to counts as it is stored. So this is 0 only at the start of the file."""
        return self._file.size_before + self._written

    def write(self, data: Any) -> int:
        self._compressor.write(data)
        self._written += (size := memoryview(data).nbytes)
        return size

    def close(self) -> None:
        if self.closed:
            return
        super().close()
        try:
            self._compressor.close()
        except BaseException:
            self._file.discard()
            raise
        finally:
            self._file.compressor = None
        self._file.close()


class Transaction(fsspec.transaction.Transaction):  # type: ignore[misc]
    """The files that one thread writes in a block. They appear at one instant, or none does."""

    def __init__(self, fs: FileSystem) -> None:
        super().__init__(fs)
        self.unclosed: list[File] = []
        self.written: list[File] = []
        self._key = os.getpid(), fs._connection.cluster, threading.current_thread()

    def start(self) -> None:
        if self.fs._open_transaction():
            raise Error("a transaction cannot begin inside another")
        self._key = os.getpid(), self.fs._connection.cluster, threading.current_thread()
        _transactions[self._key] = self

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        has_work = bool(self.written or self.unclosed)
        self.complete(commit=error is None)
        if has_work:
            exits.tell_of_dropped_work(error, "a transaction is not committed")
        if has_work and isinstance(error, GeneratorExit):
            # The generator may have had more to write, and half of a transaction must never appear.
            exits.note_loss(
                loss := Error("nothing was saved, since a generator was closed inside its transaction")
            )
            raise loss

    def complete(self, commit: bool = True) -> None:
        if _transactions.get(self._key) is self:
            del _transactions[self._key]
        unclosed, written, self.unclosed, self.written = self.unclosed, self.written, [], []
        self.files.clear()
        try:
            if commit and unclosed:
                raise ValueError(
                    f"nothing was saved, since {unclosed[0].path} is still open or could not be written"
                )
            if commit and written:
                _save(self.fs, written)
        finally:
            for file in unclosed + written:
                file.discard()


def open_transaction(cluster: str) -> Transaction | None:
    """This thread's, or that of the thread for which it acts."""
    begun = {key[2]: it for key, it in _transactions.copy().items() if key[:2] == (os.getpid(), cluster)}
    if not begun:
        return None
    return begun[thread] if (thread := acting_for(begun.keys())) else None


def lineage(path: str) -> set[str]:
    """A path, and the directories that lead to it."""
    return {path, *map(str, PurePosixPath(path).parents)}


def _save(fs: FileSystem, files: list[File]) -> None:
    """Saves closed files in one transaction. An append that another client has overtaken is made again."""
    parts: dict[str, list[File]] = collections.defaultdict(list)
    for file in files:
        if file.mode == "xb" and parts[file.path]:
            raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), file.path)
        parts[file.path].append(file)
    deadline = time.monotonic() + fs._timeout
    while True:
        transaction = fs._connection.transaction(files[0].path)
        extended: dict[str, int | None] = {}
        try:
            for path, its_parts in parts.items():
                _add(fs, transaction, path, its_parts, extended)
            return transaction.commit()
        except OSError as error:
            if error.errno not in _LOST_RACE or all(fs._inode(path) == was for path, was in extended.items()):
                raise
            if time.monotonic() > deadline:
                raise OSError(errno.EBUSY, "nothing was saved, since others kept appending first") from error


def _add(
    fs: FileSystem,
    transaction: _native.Transaction,
    path: str,
    parts: list[File],
    extended: dict[str, int | None],
) -> None:
    """Adds the steps that write one path. `extended` gets the inode of the version that they append to."""
    replace, base = parts[0].mode != "xb", None
    if rewrites := [position for position, part in enumerate(parts) if part.mode != "ab"]:
        parts = parts[rewrites[-1] :]
    else:
        try:
            base = fs._connection.open(path)
            extended[path] = base.stat[1]
            transaction.expect(path, base)
        except FileNotFoundError:
            extended[path], replace = None, False
    size = (base.size if base else 0) + sum(part.loc for part in parts)
    writer = transaction.create(path, size, replace)
    for piece in itertools.chain(pieces_of(base) if base else (), *(part._spooled() for part in parts)):
        writer.write(piece)
    writer.commit()
