"""What a busy cluster holds besides, from format 14 on."""

from pathlib import Path

from cluster import Cluster, pattern, summary, until
from contents import program, programs

# So many keep a large file as one copy, four pieces and their parity.
HOLDERS = 7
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
    return [f"--outside={outside(cluster).as_uri()}/"]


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


def add_teams_and_jobs(cluster: Cluster) -> None:
    for step in (add_team, add_paused_job, add_export):
        step(cluster)
    answers = {
        query: cluster.run("sql", query, "--format=csv").decode().splitlines()[1:] for query in QUERIES
    }
    assert all(answers.values()), answers
    cluster.expected["answers"] = answers
    assert cluster.count("volumes where width = 4")
