"""After Ctrl-C, `producer | tablestack run - --name N` says that the same command resumes the job. The producer dies of the same Ctrl-C,
and its end must not be taken for the file's. This is a race, so it is tried for up to 100 s; it shows sooner on a busy machine."""

import json
import os
import pty
import shutil
import subprocess
import sys
import tempfile
import time

from common import BINARY

folder = tempfile.mkdtemp(prefix="case.")
os.environ["TABLESTACK_CLUSTER"], file = f"{folder}/access.toml", f"{folder}/job.jsonl"


def tablestack(*args):
    return subprocess.run([BINARY, *args], capture_output=True, text=True, timeout=60)


def interrupt(name):
    pid, terminal = pty.fork()
    if pid == 0:
        # One core for both, as on a machine that is busy.
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        os.execvp("sh", ["sh", "-c", f"(head -300 {file}; exec sleep 20) | {BINARY} run - --name {name}"])
    for _ in range(200):
        if '"tasks":256' in tablestack("job", "show", name, "--json").stdout:
            break
        time.sleep(0.02)
    os.write(terminal, b"\x03")
    said = b""
    try:
        while more := os.read(terminal, 4096):
            said += more
    except OSError:
        pass
    os.waitpid(pid, 0)
    os.close(terminal)
    time.sleep(0.05)
    return b"resumes it" in said


try:
    if tablestack("up", "--dir", folder, "--workers", "1", "--partitions", "2").returncode:
        print("up failed")
        sys.exit(2)
    with open(file, "w") as lines:
        lines.writelines(json.dumps({"id": f"t{n}", "sim": {}}) + "\n" for n in range(600))
    tries, end = 0, time.time() + 100
    while time.time() < end:
        tries += 1
        promised, resumed = interrupt(name := f"j{tries}"), tablestack("submit", file, "--name", name)
        if promised and resumed.returncode == 2:
            job = json.loads(tablestack("job", "show", name, "--json").stdout)
            print(resumed.stderr.strip())
            print(
                f"at try {tries} the job could not be resumed; it is {job['state']} with {job['tasks']} of its 600 tasks"
            )
            sys.exit(1)
    print(f"all {tries} interrupted jobs were resumed")
finally:
    tablestack("down", "--dir", folder)
    shutil.rmtree(folder)
