"""A local cluster in a temporary folder, for the scripts beside this file."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback

BINARY = os.path.realpath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
CONTROL = os.environ.get("CONTROL") == "1"


def cli(*arguments, **options):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, **options)


def pids(folder, role):
    return {
        it["name"]: it["pid"]
        for it in json.load(open(f"{folder}/nodes.json"))
        if it["role"] == role and it.get("pid")
    }


def run(test, *flags):
    """`test` is given the cluster's folder, and returns whether all was right, and what it saw."""
    folder, code, saw = tempfile.mkdtemp(prefix="find."), 2, "the set-up failed"
    os.environ.update(
        TABLESTACK_CLUSTER=f"{folder}/access.toml",
        TABLESTACK_PYTHON=sys.executable,
        TABLESTACK_INTERPRETERS="4",
    )
    try:
        started = cli("up", "--dir", folder, *flags)
        assert started.returncode == 0, started.stderr
        is_right, saw = test(folder)
        code = 0 if is_right else 1
    except Exception:
        traceback.print_exc()
    finally:
        cli("down", "--dir", folder)
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
    print(saw, flush=True)
    os._exit(code)
