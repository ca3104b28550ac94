"""The reader fails in the first run. The mended job has the writer write elsewhere, and the reader is done with the stale file; a fresh run fails. J36. In the control the reader succeeded at first."""

import os
import sys

from common import cluster, lines, run

CONTROL = bool(os.environ.get("CONTROL"))


def job(text, path, reader, *flags):
    tasks = [
        {"id": "a", "exec": {"argv": ["sh", "-c", f"echo {text} > o"], "outputs": {"o": path}}},
        {
            "id": "b",
            "after": ["a"],
            "exec": {"argv": ["sh", "-c", reader], "inputs": {"i": "/w/x"}, "outputs": {"o": "/w/result"}},
        },
    ]
    return run("run", "-", *flags, input=lines(tasks), check=False).returncode


with cluster("--workers=1", "--stores=1"):
    assert job("old", "/w/x", "cp i o" if CONTROL else "exit 1") == int(not CONTROL)
    code = job("new", "/w/y", "cat i > o", "--reuse")
    result = run("fs", "get", "/w/result", "-", check=False).stdout
print(f"the run with --reuse exits with {code}; /w/result holds {result!r}")
sys.exit(int(code == 0))
