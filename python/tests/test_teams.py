"""Teams' directories, and two teams side by side through failovers."""

import json
import os
import subprocess
from pathlib import Path

import fsspec
import pytest
from helpers import kill, scalar, until

import tablestack
from tablestack import current_task

SECRET = os.urandom(3 << 20)
NIGHT = {"ann": 6000, "bob": 1500}
CALLS = 50


def command(cluster, who, *words):
    return [cluster.program, "--cluster", Path(cluster.access_file).with_name(f"{who}.toml"), *words]


def run(cluster, who, *words, **options):
    return subprocess.run(command(cluster, who, *words), check=True, stdout=subprocess.PIPE, **options).stdout


def member(cluster, name, team, *terms):
    run(cluster, "access", "credentials", "issue", "submitter", name, f"--team={team}")
    run(cluster, "access", "team", "set", team, f"--directory=/{team}", *terms)
    return tablestack.Client(Path(cluster.access_file).with_name(f"{name}.toml"))


def read(path):
    with fsspec.open(f"tablestack://{path}") as file:
        return file.read()


def copy(team, number):
    current_task().write(f"/{team}/calls/{number}", b"made")
    return number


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
        ann.mailbox("box").send(SECRET[:60_000])
        assert bob.mailbox("box").peek().letters[0].body == SECRET[:60_000]


def test_two_teams_keep_their_ceilings_and_directories_through_failovers(tmp_path):
    """Each team runs a night and a Python job. Meanwhile one tries the other's files, and its slots are watched."""
    with tablestack.LocalCluster(workers=4, slots=16, interpreters=1, timeout=120) as cluster:
        teams = {
            "night-1": member(cluster, "ann", "night-1", "--weight=2"),
            "night-2": member(cluster, "bob", "night-2", "--slots=12", "--bytes=1G"),
        }
        ann, bob = teams.values()
        ann.files.pipe("/night-1/secret", SECRET)
        for seed, who in enumerate(["ann", "bob"], 1):
            night = run(cluster, who, "generate", "night", f"--tasks={NIGHT[who]}", f"--seed={seed}")
            (tmp_path / who).write_bytes(night)
            run(cluster, who, "submit", tmp_path / who, f"--name={who}")
        jobs = {team: client.executor() for team, client in teams.items()}
        futures = [job.submit(copy, team, number) for team, job in jobs.items() for number in range(CALLS)]

        def goes_on(tasks):
            """Waits until Ann's night has done so many more tasks, or has ended."""
            goal = min(cluster.attach("ann").report().done + tasks, NIGHT["ann"])
            while cluster.attach("ann").report().done < goal:
                assert scalar(cluster, "select slots from teams where team = 'night-2'") <= 12
                with pytest.raises(PermissionError):
                    bob.files.cat_file("/night-1/secret")
                assert scalar(bob, "select count(*) from files where path like '/night-1/%'") == 0

        for victim in ["store-1", "store-2", "store-3"]:
            goes_on(200)
            kill(cluster, victim)
            goes_on(200)
            assert ann.files.cat_file("/night-1/secret") == SECRET
            cluster.revive()
            until(
                lambda: (
                    subprocess.run(command(cluster, "access", "status"), capture_output=True).returncode == 0
                )
            )

        assert [future.result() for future in futures] == [*range(CALLS)] * 2
        for who in NIGHT:
            assert json.loads(run(cluster, who, "job", "wait", who, "--json"))["state"] == "done"
            run(cluster, who, "verify", tmp_path / who, f"--name={who}")
        assert [len(client.files.ls(f"/{team}/calls")) for team, client in teams.items()] == [CALLS] * 2

        run(cluster, "access", "team", "set", "night-2", "--bytes=1K")
        until(lambda: scalar(cluster, "select is_full from teams where team = 'night-2'"))
        kill(cluster, "store-1")
        with pytest.raises(Exception, match="may keep 1024 bytes"):
            jobs["night-2"].submit(copy, "night-2", CALLS).result()
        assert jobs["night-1"].submit(copy, "night-1", CALLS).result() == CALLS
        bob.files.rm("/night-2", recursive=True)
        until(lambda: not scalar(cluster, "select is_full from teams where team = 'night-2'"))
