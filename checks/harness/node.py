"""A store or a worker, and what can be done to it."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest


class Node:
    """One process, which can be started again with the same command."""

    def __init__(self, cluster, name, arguments, env=None):
        self.cluster, self.name, self.arguments, self.env = cluster, name, arguments, env or {}
        self.data, self.log = cluster.folder / name, cluster.folder / f"{name}.log"
        self.process, self.may_end, self.is_removed = None, True, False

    def start(self):
        self.note("start")
        with self.log.open("a") as log:
            self.process = self.cluster.spawn(*self.arguments, env=self.env, stdout=log, stderr=log)
        self.may_end = False
        return self

    def kill(self, how=signal.SIGKILL):
        self.note(how.name)
        self.may_end = True
        self.process.send_signal(how)
        self.process.wait(60)

    def stop(self):
        self.kill(signal.SIGTERM)

    @contextlib.contextmanager
    def paused(self):
        """The block begins once every thread has stopped, which on a busy machine is long after the signal."""
        with self.stalled():
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            yield

    @contextlib.contextmanager
    def stalled(self):
        """A pause whose length matters. The block begins at the signal, so a slow stop adds nothing."""
        self.note("pause")
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def copy_disk(self):
        copy = self.data.with_suffix(f".copy-{time.monotonic_ns()}")
        subprocess.run(["cp", "--archive", "--sparse=always", self.data, copy], check=True)
        return copy

    def replace_disk(self, copy=None):
        """Without a copy, the disk is empty."""
        self.note(f"disk replaced by {copy}")
        shutil.rmtree(self.data)
        if copy:
            subprocess.run(["cp", "--archive", "--sparse=always", copy, self.data], check=True)

    @contextlib.contextmanager
    def small_disk(self, mib):
        """Moves its folder to a file system of its own, which takes root."""
        copy = self.copy_disk()
        if subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "disk", self.data]
        ).returncode:
            pytest.skip("NOT TESTED: no file system can be mounted")
        try:
            shutil.copytree(copy, self.data, dirs_exist_ok=True)
            yield
        finally:
            subprocess.run(["umount", "--lazy", self.data], check=True)

    @property
    def is_running(self):
        return self.process is not None and self.process.poll() is None

    @property
    def peak_mib(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) >> 10

    def note(self, what):
        self.cluster.note(node=self.name, fault=what)
