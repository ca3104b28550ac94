"""What this folder's Python scripts share: a local cluster that goes away at the end."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

T = str(Path(os.environ.get("TABLESTACK", "target/debug/tablestack")).resolve())


def run(*arguments, input="", check=True, timeout=100):
    done = subprocess.run(
        [T, *map(str, arguments)], input=input, text=True, capture_output=True, timeout=timeout
    )
    assert not check or done.returncode == 0, (
        f"{arguments} exited with {done.returncode}: {done.stdout} {done.stderr}"
    )
    return done


def lines(tasks):
    return "".join(json.dumps(task) + "\n" for task in tasks)


def rows(query):
    return json.loads(run("sql", "--format=json", query).stdout)


@contextlib.contextmanager
def cluster(*flags):
    """An exception in the block is a failed set-up."""
    folder = Path(tempfile.mkdtemp(prefix="tasks."))
    os.environ.update(TABLESTACK_CLUSTER=str(folder / "access.toml"), TABLESTACK_PYTHON=sys.executable)
    try:
        run("up", "--dir", folder, "--memory-limit=1G", *flags)
        yield folder
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        run("down", "--dir", folder, check=False)
        shutil.rmtree(folder, ignore_errors=True)
