"""A user appends, through a mount, to a file in a temporary folder. The folder's parent is moved while the file is open.
`close` succeeds, so the folder must stay (J64, N9). With CONTROL=1 the parent is moved just after the close."""

import json
import os
import subprocess
import time

import common
from common import cli


def test(folder):
    gate = f"until test -e {folder}/gate; do sleep 0.1; done"
    make = dict(argv=["sh", "-c", "mkdir d; echo made > d/log"], outputs={"d/": "/work/tmp"})
    tasks = [
        dict(id="make", temporary=["/work/tmp"], exec=make),
        dict(id="slow", exec=dict(argv=["sh", "-c", gate])),
        dict(id="publish", after=["make"], messages=1, sim=dict(renames=[{"from": "/work", "to": "/done"}])),
        dict(id="wait", exec=dict(argv=["sh", "-c", gate.replace("/gate", "/first")])),
        dict(id="tell", after=["wait"], sim=dict(sends=[dict(to="publish", bytes=0)])),
        dict(id="read", after=["slow", "publish"], sim=dict(reads=["/done/tmp/log"])),
    ]
    cli("submit", "-", "--name=j", input="\n".join(map(json.dumps, tasks)), check=True)
    os.mkdir(point := f"{folder}/mnt")
    mount = subprocess.Popen(
        [common.BINARY, "mount", point], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    until = lambda holds: next(1 for _ in range(300) if time.sleep(0.1) or holds())

    def publish():
        open(f"{folder}/first", "w").close()
        until(lambda: cli("fs", "get", "/done/tmp/log", "-").returncode == 0)

    try:
        until(lambda: os.path.exists(f"{point}/work/tmp/log"))
        with open(f"{point}/work/tmp/log", "a") as file:
            common.CONTROL or publish()
            file.write("the user's notes\n")
        publish()
        assert "notes" in cli("fs", "get", "/done/tmp/log", "-").stdout
    finally:
        subprocess.run(["fusermount3", "-uz", point])
        mount.kill()
    open(f"{folder}/gate", "w").close()
    cli("job", "wait", "j", check=True, timeout=60)
    after = cli("fs", "get", "/done/tmp/log", "-")
    return "notes" in after.stdout, f"after the job, the saved file gives: {after.stdout + after.stderr!r}"


common.run(test, "--memory-limit=1G")
