import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path


def until(condition):
    """A hang is left to pytest's timeout."""
    while not (outcome := condition()):
        time.sleep(0.02)
    return outcome


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def has_stopped(pid):
    threads = Path(f"/proc/{pid}/task").glob("*/stat")
    with contextlib.suppress(OSError):
        return all(stat.read_text().rpartition(")")[2].split()[0] == "T" for stat in threads)


def kill(cluster, name):
    (pid,) = [node["pid"] for node in cluster.nodes() if node["name"] == name]
    os.kill(pid, signal.SIGKILL)
    until(lambda: not is_alive(pid))


def notebook(source):
    """What is defined here travels by value."""
    exec(source, scope := {"__name__": "__main__"})
    return scope


def scalar(cluster, sql):
    return cluster.query(sql)[0][0].as_py()


@contextlib.contextmanager
def program(source, *arguments):
    """Another Python program, whose output can be read."""
    command = [sys.executable, "-u", "-c", textwrap.dedent(source), *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()
