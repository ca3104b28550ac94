"""What the scripts here share: a cluster in a temporary folder, and the three exit codes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
TABLESTACK = os.path.realpath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
CONTROL = os.environ.get("CONTROL") == "1"


class Lab:
    """Its processes have a home folder of their own, so no default leads to another cluster."""

    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="python-find-"))
        self.homes, self.mounts = [], []
        for name, part in [
            ("HOME", "home"),
            ("XDG_DATA_HOME", "data"),
            ("XDG_CACHE_HOME", "cache"),
            ("TMPDIR", "tmp"),
        ]:
            (self.folder / part).mkdir()
            os.environ[name] = str(self.folder / part)
        os.environ["PATH"] = os.path.dirname(TABLESTACK) + os.pathsep + os.environ["PATH"]
        os.environ |= {"PYTHONDONTWRITEBYTECODE": "1", "PYTHONWARNINGS": "ignore:resource_tracker"}
        self.home = self.folder / "cluster"
        self.access = os.environ["TABLESTACK_CLUSTER"] = str(self.home / "access.toml")

    def up(self, *flags, workers=1, slots=4, interpreters=4, partitions=2, home=None):
        self.homes.append(home := home or self.home)
        shape = [
            f"--workers={workers}",
            f"--slots={slots}",
            f"--partitions={partitions}",
            "--replica-threads=1",
        ]
        self.env = {"TABLESTACK_PYTHON": sys.executable, "TABLESTACK_INTERPRETERS": str(interpreters)}
        self.run("up", "--dir", home, *shape, "--memory-limit=1G", "--timeout=90", *flags, env=self.env)

    def mount(self):
        (folder := self.folder / "mount").mkdir()
        quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
        self.mounts.append(
            (
                folder,
                subprocess.Popen([TABLESTACK, "mount", folder, "--scratch", self.folder / "tmp"], **quiet),
            )
        )
        until(folder.is_mount)
        return folder

    def revive(self):
        self.run("up", "--dir", self.home, "--timeout=90", env=self.env)

    def run(self, *words, env=None):
        done = subprocess.run(
            [TABLESTACK, *map(str, words)],
            env=os.environ | (env or {}),
            text=True,
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        assert done.returncode == 0, f"tablestack {words[0]}: {done.stderr}"
        return done.stdout

    def rows(self, query):
        return json.loads(self.run("sql", "--json", query))

    def pids(self, role):
        return [
            it["pid"]
            for it in json.loads((self.home / "nodes.json").read_text())
            if it["role"] == role and it["pid"]
        ]

    @contextlib.contextmanager
    def paused(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def close(self):
        for folder, process in self.mounts:
            process.kill()
            process.wait()
            subprocess.run(["fusermount3", "-uz", folder])
        for home in self.homes:
            subprocess.run([TABLESTACK, "down", "--dir", home], capture_output=True)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)


def until(holds, seconds=60, pause=0.05):
    deadline = time.monotonic() + seconds
    while not (found := holds()):
        assert time.monotonic() < deadline, "the set-up has waited in vain"
        time.sleep(pause)
    return found


def main(test):
    """`test` takes a `Lab`, and returns whether the system did right, and what it saw."""
    lab = Lab()
    try:
        is_right, saw = test(lab)
        code = 0 if is_right else 1
    except BaseException as error:
        traceback.print_exc()
        code, saw = 2, f"the set-up failed: {error!r}"
    lab.close()
    print(["right:", "BUG:", ""][code], saw, flush=True)
    os._exit(code)
