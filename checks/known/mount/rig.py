"""A cluster in a temporary folder, with mounts that stand for machines. Needs root, `/dev/fuse` and `unshare`.

Importing this starts the script again in a mount namespace of its own.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

if not os.environ.get("RIG_HAS_NAMESPACE"):
    os.environ["RIG_HAS_NAMESPACE"] = "1"
    os.execvp(
        "unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, "-B", "-u", *sys.argv]
    )

BINARY = os.path.realpath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
CONTROL = os.environ.get("CONTROL") == "1"


def sh(script, check=True, timeout=100, **more):
    done = subprocess.run(["bash", "-c", script], capture_output=True, text=True, timeout=timeout, **more)
    if check and done.returncode:
        raise RuntimeError(f"{script}: {done.returncode}: {done.stderr}")
    return done


def read(path):
    with open(path, "rb") as file:
        return file.read()


def write(path, data, mode="wb"):
    with open(path, mode) as file:
        file.write(data)


def wait(is_so, seconds=30):
    end = time.time() + seconds
    while not is_so():
        if time.time() > end:
            return False
        time.sleep(0.02)
    return True


class Rig:
    def __init__(self):
        self.top = tempfile.mkdtemp(prefix="mount.")
        self.folder, self.mounts, self.children = f"{self.top}/cluster", {}, []
        os.environ["TABLESTACK_CLUSTER"] = f"{self.folder}/access.toml"
        os.environ["PATH"] = os.path.dirname(BINARY) + ":" + os.environ["PATH"]

    def up(self, *flags):
        self.cli("up", "--dir", self.folder, *flags)

    def cli(self, *words, check=True, **more):
        done = subprocess.run([BINARY, *words], capture_output=True, timeout=110, **more)
        if check and done.returncode:
            raise RuntimeError(f"{words}: {done.returncode}: {done.stderr}")
        return done

    def saved(self, path):
        """The bytes that the cluster has, read without any mount."""
        return self.cli("fs", "get", path, "-").stdout

    def stores(self):
        return [it["pid"] for it in json.loads(read(f"{self.folder}/nodes.json")) if it["role"] == "store"]

    def mount(self, name, *flags):
        folder, scratch = f"{self.top}/{name}", f"{self.top}/{name}.scratch"
        os.makedirs(folder, exist_ok=True), os.makedirs(scratch, exist_ok=True)
        with open(f"{folder}.log", "a") as log:
            words = [BINARY, "mount", folder, "--scratch", scratch, *flags]
            self.mounts[folder] = subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True)
        assert wait(lambda: f" {folder} " in open("/proc/self/mounts").read()), "the mount did not start"
        return folder

    def start(self, words, **more):
        words = ["bash", "-c", words] if isinstance(words, str) else words
        self.children.append(subprocess.Popen(words, start_new_session=True, **more))
        return self.children[-1]

    def python(self):
        """A process of its own. Calling the result runs a line there, and gives the value of `it`, or the error."""
        serve = (
            "import fcntl, mmap, os, sys, time\nfor line in sys.stdin:\n it = None\n try: exec(eval(line))\n"
            " except OSError as error: it = 'error: ' + os.strerror(error.errno)\n print(repr(it), flush=True)"
        )
        child = self.start(
            [sys.executable, "-c", serve], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

        def call(line):
            print(repr(line), file=child.stdin, flush=True)
            return eval(child.stdout.readline())

        call.process = child
        return call

    def end(self):
        os.chdir("/")
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        for folder, mount in self.mounts.items():
            mount.kill()
            subprocess.run(["umount", "--lazy", "--force", folder], capture_output=True)
            mount.wait()
        self.cli("down", "--dir", self.folder, check=False)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.top, ignore_errors=True)


def main(test):
    """`test` returns whether the system did right, and what it saw. `UP_FLAGS` has more flags for the cluster."""
    rig, code, saw = Rig(), 2, "the set-up failed"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        rig.up(
            "--memory-limit",
            "1G",
            "--workers",
            "1",
            "--slots",
            "4",
            "--partitions",
            "4",
            *os.environ.get("UP_FLAGS", "").split(),
        )
        is_right, saw = test(rig)
        code = 0 if is_right else 1
    except Exception:
        traceback.print_exc()
    finally:
        rig.end()
    print(saw)
    sys.exit(code)
