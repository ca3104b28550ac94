"""A cluster on this machine, for as long as this program lives.

The package does not hold the `tablestack` program, which takes many minutes to build, and which a machine
that only submits has no use for. It finds the one that is installed.
"""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from . import exits
from .client import Client
from .errors import Error
from .local_files import local_path

# Waits for a line from this program, or for its death, however that comes.
_WATCHDOG = 'read -r _; "$1" down --dir "$2"; [ -z "$3" ] || rm -rf "$3"'
# Tasks beyond one for each interpreter wait at the worker, so that an interpreter never waits for a store.
_SLOTS = 1024


def find_program(given: str | os.PathLike[str] | None = None) -> str:
    """The program that is given, or `$TABLESTACK`, or the first that is found in the usual places."""
    named = given or os.environ.get("TABLESTACK")
    usual = [
        "tablestack",
        Path(sys.executable).with_name("tablestack"),
        Path.home() / ".cargo/bin/tablestack",
    ]
    for candidate in [named] if named else usual:
        if found := shutil.which(str(candidate)):
            return os.path.abspath(found)
    where = f"at {named}" if named else "on the PATH, beside Python or in ~/.cargo/bin"
    raise Error(
        f"LocalCluster needs the tablestack program, and there is none {where}. Install it with "
        "`cargo install --locked --path crates/cli` in the repository, or set TABLESTACK to its path"
    )


class LocalCluster(Client):
    """Starts a cluster and connects to it. It stops when it is closed, or when this program ends or is killed.

    Each of the `workers` processes runs up to `interpreters` functions at a time, with this Python and its
    import path. By default they share the cores. The data is in a temporary folder, unless `folder` names
    one to keep, or one that has a cluster from before.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str] | None = None,
        *,
        stores: int = 3,
        workers: int = 1,
        interpreters: int | None = None,
        slots: int = _SLOTS,
        memory_mb: int | None = None,
        resources: Mapping[str, int] | None = None,
        labels: Iterable[str] = (),
        partitions: int = 4,
        program: str | os.PathLike[str] | None = None,
        timeout: float = 30,
    ) -> None:
        self.program = find_program(program)
        self.folder = Path(
            local_path(folder) if folder else tempfile.mkdtemp(prefix="tablestack-")
        ).absolute()
        self._flags = {"stores": stores, "workers": workers, "slots": slots, "partitions": partitions}
        self._equipment = [f"--resource={name}={count}" for name, count in (resources or {}).items()]
        self._equipment += [f"--label={label}" for label in labels]
        self._equipment += [] if memory_mb is None else [f"--memory={memory_mb}M"]
        self._interpreters = interpreters or max(len(os.sched_getaffinity(0)) // max(workers, 1), 1)
        self._timeout = timeout
        self._watchdog = subprocess.Popen(
            ["sh", "-c", _WATCHDOG, "watchdog", self.program, self.folder, "" if folder else self.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        try:
            self.revive()
            super().__init__(self.folder / "access.toml", timeout=timeout)
        except BaseException:
            self._stop()
            raise

    def nodes(self) -> list[dict[str, Any]]:
        """The `name`, `role`, `pid` and `log` of each process."""
        return json.loads((self.folder / "nodes.json").read_text())  # type: ignore[no-any-return]

    def revive(self) -> None:
        """Starts whichever of the cluster's processes are not running."""
        environment = {
            **os.environ,
            "TABLESTACK_PYTHON": sys.executable,
            "TABLESTACK_INTERPRETERS": str(self._interpreters),
            "PYTHONPATH": os.pathsep.join(os.path.abspath(folder) for folder in sys.path),
        }
        flags = [f"--{name}={value}" for name, value in {**self._flags, "timeout": self._timeout}.items()]
        command = [self.program, "up", f"--dir={self.folder}", *flags, *self._equipment]
        ended = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True)
        if ended.returncode:
            raise Error(f"the local cluster did not start: {ended.stderr.decode(errors='replace').strip()}")

    def _release(self) -> None:
        try:
            exits.save_open_files(self._connection.cluster)
        finally:
            self._stop()

    def _stop(self) -> None:
        with contextlib.suppress(ValueError):
            # A forked child may hold the pipe too, so closing it would not be enough.
            self._watchdog.communicate(b"\n")
