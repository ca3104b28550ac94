"""The real Snakemake against a real local cluster. `tablestack` must be on the PATH."""

import json
import os
import signal
import subprocess
import sys
import textwrap
import time

import pytest

DEADLINE = 300
EQUIPMENT = ["--memory=900M", "--resource=gpu=1", "--resource=licence=1", "--label=fast"]


class Lab:
    """A cluster of two workers with four slots each, and a folder to work in."""

    def __init__(self, folder):
        self.home, self.work = folder / "cluster", folder / "a folder"
        self.work.mkdir()
        self.environment = {**os.environ, "TABLESTACK_CLUSTER": str(self.home / "access.toml")}
        # Snakemake leaves folders in both.
        self.environment |= {"XDG_CACHE_HOME": str(folder / "cache"), "TMPDIR": str(folder)}
        self.environment["ONLY_ON_WORKERS"] = "if a test removes it"
        self.started = []

    def run(self, *words):
        options = {"env": self.environment, "cwd": self.work, "text": True, "stdout": subprocess.PIPE}
        return subprocess.run(list(map(str, words)), check=True, timeout=DEADLINE, **options).stdout

    def query(self, statement):
        return [tuple(row.values()) for row in json.loads(self.run("tablestack", "sql", "--json", statement))]

    def start(self, snakefile, *flags):
        """Runs Snakemake as a submitter, in a process group as a terminal would."""
        if isinstance(snakefile, str):
            (self.work / "Snakefile").write_text(textwrap.dedent(snakefile))
            snakefile = "Snakefile"
        command = [sys.executable, "-m", "snakemake", "--executor=tablestack", "--jobs=20", "-s", snakefile]
        command += ["--tablestack-cluster", self.home / "alice.toml", *flags]
        with open(self.work / "snakemake.log", "w") as log:
            options = {"stdout": log, "stderr": log, "start_new_session": True, "preexec_fn": heed_ctrl_c}
            self.started.append(subprocess.Popen(command, cwd=self.work, env=self.environment, **options))
        return self.started[-1]

    def only_job(self):
        [(name,)] = self.query("select distinct job from tasks")
        return name

    def log(self):
        return (self.work / "snakemake.log").read_text()

    def kill(self, name):
        [node] = (node for node in json.loads((self.home / "nodes.json").read_text()) if node["name"] == name)
        os.kill(node["pid"], signal.SIGKILL)


def heed_ctrl_c():
    """A shell has the commands that it runs in the background ignore it."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def eventually(holds):
    started = time.monotonic()
    while not holds():
        assert time.monotonic() - started < DEADLINE
        time.sleep(0.1)


@pytest.fixture
def lab(tmp_path):
    lab = Lab(tmp_path)
    shape = (
        "--workers=2 --slots=4 --partitions=2 --replica-threads=1 --disk-reserve=16M --timeout=120".split()
    )
    try:
        lab.run("tablestack", "up", "--dir", lab.home, *shape, *EQUIPMENT)
        lab.run("tablestack", "credentials", "issue", "submitter", "alice")
        eventually(lambda: lab.query("select count(*) from workers") == [(2,)])
        yield lab
    finally:
        for process in lab.started:
            process.kill()
            process.wait()
            print(lab.log())
        lab.run("tablestack", "down", "--dir", lab.home)
