"""What the scripts here share: a cluster in a temporary folder, and the three exit codes."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
TABLESTACK = os.path.realpath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
CONTROL = os.environ.get("CONTROL") == "1"


class Lab:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="sql-find-"))
        self.home, self.children, self.mounts = self.folder / "cluster", [], []
        os.environ["TABLESTACK_CLUSTER"] = self.access = str(self.home / "access.toml")
        os.environ["TABLESTACK_PYTHON"] = sys.executable
        os.environ["PATH"] = os.path.dirname(TABLESTACK) + os.pathsep + os.environ["PATH"]

    def up(self, *flags, workers=1, slots=4, partitions=4):
        shape = [
            f"--workers={workers}",
            f"--slots={slots}",
            f"--partitions={partitions}",
            "--replica-threads=1",
        ]
        self.run("up", "--dir", self.home, *shape, "--memory-limit=1G", "--timeout=90", *flags)

    def attempt(self, *words, input=""):
        return subprocess.run([TABLESTACK, *map(str, words)], input=input, text=True, capture_output=True)

    def run(self, *words, input=""):
        done = self.attempt(*words, input=input)
        assert done.returncode == 0, f"tablestack {words[0]}: {done.stderr}"
        return done.stdout

    def start(self, *words, **options):
        self.children.append(subprocess.Popen(list(map(str, words)), **options))
        return self.children[-1]

    def submit(self, name, tasks):
        (file := self.folder / f"{name}.jsonl").write_text("".join(json.dumps(task) + "\n" for task in tasks))
        self.run("submit", file, "--name", name)

    def connect(self):
        return psycopg.connect(self.run("sql", "--url").strip(), autocommit=True, prepare_threshold=None)

    def rows(self, query):
        return [tuple(row.values()) for row in json.loads(self.run("sql", "--json", query))]

    def nodes(self):
        return {node["name"]: node for node in json.loads((self.home / "nodes.json").read_text())}

    def mount(self):
        (folder := self.folder / f"mount{len(self.mounts)}").mkdir()
        (scratch := self.folder / f"scratch{len(self.mounts)}").mkdir()
        self.mounts.append(folder)
        self.start(
            TABLESTACK,
            "mount",
            folder,
            "--scratch",
            scratch,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        until(folder.is_mount)
        return folder

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        for folder in self.mounts:
            subprocess.run(["fusermount3", "-uz", folder], capture_output=True)
        self.attempt("down", "--dir", self.home)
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
