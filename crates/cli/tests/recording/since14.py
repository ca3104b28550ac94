"""What a busy cluster holds besides, from format 14 on."""

import shutil
from pathlib import Path

from cluster import Cluster, pattern, summary, until
from contents import program, programs

# So many keep a large file as one copy, four pieces and their parity.
HOLDERS = 7
# A job's URLs never change, so the tests need this folder too.
EXPORTING = Path("/tmp/tablestack-recorded-export")
# No later step changes the answers to these.
QUERIES = [
    "select team, weight, max_slots, max_priority, max_bytes, directory, members from teams where team = 'vision'",
    "select job, team, priority from jobs where job in ('steered', 'of-a-team') order by job",
    "select job, task, access, path, version from lineage"
    " where job in ('finished', 'functions', 'exported') order by job, task, access, path",
    "select path, size from files where path like '/.outside/%' order by path",
    "select id, state from tasks where job = 'exported' order by id",
]


def outside(cluster: Cluster) -> Path:
    return cluster.folder.parent / "outside"


def worker_flags(cluster: Cluster) -> list[str]:
    outside(cluster).mkdir(exist_ok=True)
    shutil.rmtree(EXPORTING, ignore_errors=True)
    EXPORTING.mkdir()
    return [f"--outside={folder.as_uri()}/" for folder in (outside(cluster), EXPORTING)]


def add_team(cluster: Cluster) -> None:
    cluster.run("credentials", "issue", "submitter", "member", "--team=vision")
    ceilings = ["--slots=200", "--priority=10", "--bytes=5T"]
    cluster.run("team", "set", "vision", "--weight=3", "--directory=/vision", *ceilings)
    job = cluster.job_file("of-a-team", [program("make", "true", "/vision/made")])
    cluster.run("run", *job, f"--cluster={cluster.folder / 'member.toml'}")


def add_paused_job(cluster: Cluster) -> None:
    gate = cluster.folder.parent / "gate"
    wait = f'test -z "$RECORDING" || until [ -e {gate} ]; do sleep 0.1; done'
    cluster.run("submit", *programs(cluster, "steered", wait))
    until(lambda: cluster.count("leases where job = 'steered' and task = 'second'"))
    cluster.run("job", "priority", "steered", "7")
    cluster.run("job", "pause", "steered")
    gate.touch()
    until(lambda: cluster.count("tasks where job = 'steered' and state = 'done'") == 2)


def add_export(cluster: Cluster) -> None:
    file = outside(cluster) / "exported"
    cluster.run("run", *cluster.job_file("exported", [program("make", "true", file.as_uri())]))
    assert summary(file.read_bytes()) == summary(pattern("/plain/sizes/1048577", 70_000))


def add_unfinished_export(cluster: Cluster) -> None:
    """Its program is done, and its folder and its file have yet to be published."""
    gate, target = cluster.folder.parent / "export-gate", EXPORTING
    script = (
        f"until [ -e {gate} ]; do sleep 0.1; done; mkdir -p out; echo 1 >out/a; echo 2 >out/b; echo 3 >file"
    )
    outputs = {"out/": f"{target.as_uri()}/out/", "file": f"{target.as_uri()}/file"}
    task = {"id": "make", "exec": {"argv": ["sh", "-c", script], "outputs": outputs}}
    cluster.run("submit", *cluster.job_file("exporting", [task]))
    until(lambda: cluster.count("leases where job = 'exporting'"))
    cluster.run("job", "pause", "exporting")
    gate.touch()
    until(lambda: cluster.count("tasks where job = 'exporting' and state = 'done'") == 1)


def add_teams_and_jobs(cluster: Cluster) -> None:
    for step in (add_team, add_paused_job, add_export, add_unfinished_export):
        step(cluster)
    answers = {
        query: cluster.run("sql", query, "--format=csv").decode().splitlines()[1:] for query in QUERIES
    }
    assert all(answers.values()), answers
    cluster.expected["answers"] = answers
    assert cluster.count("volumes where width = 4")
