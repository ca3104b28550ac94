"""What each attempt of a task runs first. It undoes an earlier attempt's updates, and starts the job in the submitter's environment.

The worker runs this file as a script, so it imports only the standard library. Its *orders* come in the task's `env`,
whose values the cluster shows to nobody but the worker.
"""

import base64
import contextlib
import json
import os
import shutil
import signal
import stat
import subprocess
import sys
import time
import zlib
from pathlib import Path
from typing import Any

ORDERS = "TABLESTACK_SNAKEMAKE_"
# An empty output of each task. It is saved in the commit that makes the task done, and outlasts the task's job.
RECEIPT = "receipt"
# Linux allows 128 KiB in one argument or variable, and a character takes up to four bytes.
PIECE_CHARACTERS = 30_000
# These describe the attempt or its machine, so the submitter's values would be wrong.
OF_THE_ATTEMPT = {"TMPDIR", "TMP", "TEMP", "PWD", "HOSTNAME"}
OF_THE_ATTEMPT |= {"TABLESTACK_TASK", "TABLESTACK_ATTEMPT", "TABLESTACK_SLOTS"}
OF_THE_ATTEMPT |= {"TABLESTACK_MEMORY_MB", "TABLESTACK_GPUS"}
# So do these, if the worker runs programs as another user.
OF_THE_USER = {"HOME", "USER", "LOGNAME"}
# The worker's value of a variable that ends in one of these holds, unless the submitter has one.
DEFAULTS = ("_THREADS", "PYTHONHASHSEED", "_VISIBLE_DEVICES")


def program(
    command: str,
    more_variables: dict[str, str],
    copies: Path,
    updated: list[tuple[str, str]],
    protected: list[str],
    direct: dict[str, Any] | None = None,
) -> dict[str, Any]:
    """The `exec` of a task that runs this shell command, or else follows the `direct` orders. `restore` and `unprotect` explain the other arguments."""
    # Latin-1 carries any bytes through JSON, whatever the locales of the two machines.
    variables = {
        os.fsencode(name).decode("latin-1"): os.fsencode(value).decode("latin-1")
        for name, value in {**os.environ, **more_variables}.items()
    }
    orders = {"variables": variables, "user": os.getuid(), "copies": str(copies), "updated": updated}
    # The command has the values of --config.
    orders |= {"direct": direct, "command": os.fsencode(command).decode("latin-1")}
    orders |= {"protected": protected, "umask": umask()}
    packed = base64.b64encode(zlib.compress(json.dumps(orders).encode())).decode()
    env = {f"{ORDERS}{number:04}": piece for number, piece in enumerate(pieces(packed))}
    # Python itself may need this one to start.
    if "LD_LIBRARY_PATH" in os.environ:
        env["LD_LIBRARY_PATH"] = os.environ["LD_LIBRARY_PATH"]
    return {"argv": [sys.executable, "-I", "-S", __file__], "env": env}


def umask() -> int:
    """`os.umask` reads it only by setting it, while other threads make files."""
    return int(Path("/proc/self/status").read_bytes().split(b"Umask:")[1].split()[0], 8)


def pieces(text: str) -> list[str]:
    return [text[start : start + PIECE_CHARACTERS] for start in range(0, len(text), PIECE_CHARACTERS)]


def copy(source: Path, target: Path) -> None:
    """Makes `target` what `source` is, with its times: a file, a folder, or absent."""
    if target.is_dir():
        shutil.rmtree(target)
    elif not source.is_file() or not os.access(target, os.W_OK):
        target.unlink(missing_ok=True)
    if source.is_dir():
        shutil.copytree(source, target, symlinks=True)
    elif source.exists():
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(source, target)


def restore(copies: Path, updated: list[tuple[str, str]]) -> None:
    """Puts back each `update` output. `updated` has its path, and that of the backup which Snakemake makes of it."""
    for number, (path, backup) in enumerate(updated):
        if backup:
            copy(copies / "absent", Path(backup))
        copy(copies / str(number), Path(path))


def unprotect(outputs: list[str]) -> None:
    """Snakemake would refuse to replace the `protected` outputs that an earlier attempt has made."""
    for output in map(Path, outputs):
        for path in [output, *output.rglob("*")]:
            if path.exists() and not path.is_symlink():
                path.chmod(path.stat().st_mode | stat.S_IWUSR)


def environment(orders: dict[str, Any]) -> dict[str, str]:
    sent = {
        os.fsdecode(name.encode("latin-1")): os.fsdecode(value.encode("latin-1"))
        for name, value in orders["variables"].items()
    }
    local = OF_THE_ATTEMPT | (OF_THE_USER if orders["user"] != os.getuid() else set())
    if "TABLESTACK_GPUS" in os.environ:
        local.add("CUDA_VISIBLE_DEVICES")
    kept = {name: value for name, value in os.environ.items() if name in local or name.endswith(DEFAULTS)}
    return kept | {name: value for name, value in sent.items() if name not in local}


def run_directly(direct: dict[str, Any], variables: dict[str, str]) -> None:
    """Prepares as Snakemake does. That also removes what an attempt on a lost worker has left."""
    os.chdir(direct["folder"])
    deadline = time.monotonic() + direct["patience"]
    for path in direct["inputs"]:
        while not os.path.exists(path):
            if time.monotonic() > deadline:
                sys.exit(f"this worker cannot see the input {path}; --latency-wait gives it more time")
            time.sleep(0.1)
    for path in map(Path, direct["products"]):
        if path.is_dir() and not path.is_symlink() and path in map(Path, direct["directories"]):
            shutil.rmtree(path)
        elif path.is_file() or path.is_symlink():
            path.unlink(missing_ok=True)
        else:
            # A folder that is not flagged as one goes only if it is empty.
            with contextlib.suppress(OSError):
                path.rmdir()
    for path in map(Path, direct["products"]):
        path.parent.mkdir(parents=True, exist_ok=True)
    variables |= direct["variables"] | dict.fromkeys(["TMP", "TEMP", "TEMPDIR"], variables["TMPDIR"])
    # Python ignores these, and the command would inherit that.
    for ignored in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored, signal.SIG_DFL)
    os.execvpe(direct["argv"][0], direct["argv"], variables)


def main() -> None:
    packed = "".join(value for name, value in sorted(os.environ.items()) if name.startswith(ORDERS))
    orders = json.loads(zlib.decompress(base64.b64decode(packed)))
    Path(RECEIPT).touch()
    os.umask(orders["umask"])
    if os.environ["TABLESTACK_ATTEMPT"] != "1":
        unprotect(orders["protected"])
    if orders.get("direct"):
        run_directly(orders["direct"], environment(orders))
    Path("job").write_bytes(orders["command"].encode("latin-1"))
    # dash would drop exported functions, such as `module`. Snakemake does not quote braces, hence +B.
    shell = ["bash", "+B", "./job"]
    if not orders["updated"]:
        os.execvpe(shell[0], shell, environment(orders))
    began = Path(orders["copies"], "began")
    if began.exists():
        restore(began.parent, orders["updated"])
    began.touch()
    status = subprocess.call(shell, env=environment(orders))
    if status and began.exists():
        # The submitter may be gone. A file that Snakemake has restored has a new time, and would pass for updated.
        restore(began.parent, orders["updated"])
    sys.exit(status if status >= 0 else 128 - status)


if __name__ == "__main__":
    main()
