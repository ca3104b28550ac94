"""Teams' directories, and two teams side by side through failovers."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

import pytest
from helpers import kill, scalar, until

import tablestack
from tablestack import current_task

SECRET = os.urandom(3 << 20)


def command(cluster, who, *words):
    return [cluster.program, "--cluster", Path(cluster.access_file).with_name(f"{who}.toml"), *words]


def run(cluster, who, *words, **options):
    return subprocess.run(command(cluster, who, *words), check=True, stdout=subprocess.PIPE, **options).stdout


def member(cluster, name, team, *terms):
    run(cluster, "access", "credentials", "issue", "submitter", name, f"--team={team}")
    run(cluster, "access", "team", "set", team, f"--directory=/{team}", *terms)
    return tablestack.Client(Path(cluster.access_file).with_name(f"{name}.toml"))


def read(path):
    return current_task().read(path)


def test_a_function_has_its_jobs_rights_and_its_value_is_its_teams():
    with tablestack.LocalCluster(stores=1, interpreters=1) as cluster:
        ann, bob = member(cluster, "ann", "vision"), member(cluster, "bob", "speech")
        ann.files.pipe("/vision/secret", SECRET)
        for attempt in (bob.files.cat_file, bob.files.info, bob.files.rm, bob.files.ls):
            with pytest.raises(PermissionError, match="belongs to team vision"):
                attempt("/vision/secret")
        with bob.executor() as his:
            with pytest.raises(PermissionError, match="belongs to team vision"):
                his.submit(read, "/vision/secret").result()
            with pytest.raises(Exception, match="belongs to team vision"):
                his.submit(lambda: current_task().write("/vision/new", b"")).result()
        with ann.executor("hers") as hers:
            assert hers.options(id="read").submit(read, "/vision/secret").result() == SECRET
            with pytest.raises(PermissionError, match="closed to you"):
                bob.attach("hers").future("read").result()
        assert ann.files.ls("/vision", detail=False) == ["/vision/secret"]
        ann.mailbox("box").send(SECRET[:100_000])
        assert bob.mailbox("box").peek().letters[0].body == SECRET[:100_000]
