"""Files' dates while the cluster's clock is far ahead: dates.py HERE THERE COMMAND..."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

HERE, THERE = map(Path, sys.argv[1:3])
STALL = 2


def tablestack(*arguments, given):
    subprocess.run([*sys.argv[3:], *arguments], input=given, text=True, check=True)


def by_put(name):
    tablestack("fs", "put", "--force", "-", f"/{name}", given="later")


def by_task(name):
    program = {"argv": ["sh", "-c", "printf later >out"], "outputs": {"out": f"/{name}"}}
    tablestack("run", "-", "--name", name, given=json.dumps({"id": "a", "exec": program}) + "\n")


def by_mount(name):
    (THERE / name).write_text("later")


os.chdir(HERE.parent)
began = time.time()
Path("Makefile").write_text(f"{HERE}/result: source\n\tcp source $@\n")
for version in "old", "new":
    # Linux dates local files by a coarse clock.
    time.sleep(0.2)
    Path("source").write_text(version)
    subprocess.run(["make"], check=True)
    assert (THERE / "result").read_text() == version
    subprocess.run(["make", "--question"], check=True)

for write in by_put, by_mount:
    path = HERE / write.__name__
    source = f"file = open('{path}', 'wb', 0); file.write(b'earlier'); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    # In a session of its own, or its refused save would fail this script's next change.
    earlier = subprocess.Popen([sys.executable, "-c", source], start_new_session=True, **pipes)
    earlier.stdout.readline()
    assert began < path.stat().st_mtime < time.time() + 1
    time.sleep(STALL + 0.5)
    write(path.name)
    earlier.communicate(b"\n")
    assert (THERE / path.name).read_text() == "later"

by_task("output")
by_put("new")
assert (THERE / "output").stat().st_mtime < (THERE / "new").stat().st_mtime
(HERE / "directory").mkdir()
(HERE / "result").rename(HERE / "directory/moved").touch()
for path in THERE.rglob("*"):
    dates = path.stat().st_mtime, path.stat().st_ctime
    assert path.name == "early" or began < min(dates) <= max(dates) < time.time() + 1, path
