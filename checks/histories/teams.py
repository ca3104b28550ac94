"""Teams' directories and ceilings, and jobs that are paused, while faults go on."""

import argparse
import itertools
import json
import random
import subprocess
import time

from cluster import Cluster
from cramped import comes_true

SECRET, SLOTS = "the-teams-secret", 12


def run_as(
    cluster: Cluster, who: str, command: str, *more: str, text: str = ""
) -> subprocess.CompletedProcess[str]:
    access = f"--cluster {cluster.folder}/keys/{who}.toml --timeout 200"
    return cluster.run(f"{access} {command}", *more, input=text)


def found(cluster: Cluster, flags: str) -> str:
    """Returns the name of a new team, which its member and its directory have too."""
    name = f"team-{cluster.recorder.new_id()}"
    cluster.must(f"--timeout 200 credentials issue submitter {name} --team {name}")
    assert cluster.insist(f"team set {name} {flags.format(name)}")
    return name


def lines(tasks: list[dict[str, object]]) -> str:
    return "".join(json.dumps(dict(id=str(n), group=str(n), **it)) + "\n" for n, it in enumerate(tasks))


def trespass(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """A directory that a stranger has just read is closed. He then tries each interface, and the member goes on."""
    team, stranger = found(cluster, "--weight 2"), found(cluster, "--weight 1")
    for name, text in (("small", SECRET), ("large", SECRET * 20_000)):
        assert not run_as(cluster, team, f"fs put - /{team}/{name}", text=text).returncode
    assert run_as(cluster, stranger, f"fs get /{team}/small -").stdout == SECRET
    closing = f"--timeout 200 team set {team} --directory /{team}"
    while (done := cluster.run(closing)).returncode == 3 or "WARN" in done.stderr:
        time.sleep(0.5)
    assert not done.returncode, done.stderr
    secretive = f"exec --name {team} --input in=/{team}/small --output out=/{team}/made -- sh -c"
    cluster.expect(
        "teams", "a member's exit code", run_as(cluster, team, secretive, "tee out <in").returncode, 0
    )
    attempts = [
        [f"fs get /{team}/small -"],
        [f"fs get /{team}/large -"],
        [f"fs ls /{team}"],
        [f"fs put --force - /{team}/small"],
        [f"fs put - /{team}/new"],
        [f"fs mv /{team}/small /{stranger}"],
        [f"fs mv /{team} /{stranger}"],
        [f"fs cp /{team}/large /{stranger}"],
        [f"fs rm --recursive /{team}"],
        [f"task log {team} 1"],
        [f"exec --input in=/{team}/large -- cat in"],
        [f"exec --output out=/{team}/new -- touch out"],
    ]
    for attempt in draw.sample(attempts, len(attempts)):
        done = run_as(cluster, stranger, *attempt)
        seen = (done.returncode, SECRET in done.stdout + done.stderr)
        cluster.expect(
            "teams", f"the end of a stranger's {attempt}", seen, (1, False), said=done.stderr[-300:]
        )
    for table in ("files", "blocks", "lineage"):
        done = run_as(
            cluster, stranger, "sql --format csv", f"select path from {table} where path like '/{team}/%'"
        )
        cluster.expect("teams", f"whether a stranger finds it in `{table}`", team in done.stdout, False)
    left = cluster.rows(f"select path, size from files where path like '/{team}/%' order by path", 300)
    due = [
        [f"/{team}/{name}", str(len(SECRET) * n)]
        for name, n in (("large", 20_000), ("made", 1), ("small", 1))
    ]
    cluster.expect("teams", "the list of the team's files", left, due)
    cluster.expect(
        "teams", "a member's log", SECRET in run_as(cluster, team, f"task log {team} 1").stdout, True
    )


def ceilings(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    team = found(cluster, f"--slots {SLOTS} --bytes 1M --directory /{{}}")
    job = lines([dict(sim=dict(sleep_ms=draw.randrange(300, 2000))) for _ in range(100)])
    assert not run_as(cluster, team, f"submit - --name {team}", text=job).returncode
    query = f"""select (select state from jobs where job = '{team}'), count(*) from leases
        where job = '{team}'"""
    while (row := cluster.rows(query, 300)[0])[0] == "running":
        cluster.expect("ceilings", "the number of a team's leases", int(row[1]), *range(SLOTS + 1), team=team)
        time.sleep(0.3)
    cluster.expect("ceilings", "the state of a capped team's job", row[0], "done")

    names = itertools.count()

    def put() -> int:
        return run_as(cluster, team, f"fs put - /{team}/files/{next(names)}", text="x" * 300_000).returncode

    cluster.expect("ceilings", "the exit code of an empty team's write", put(), 0)
    cluster.expect("ceilings", "whether a full team is refused", comes_true(lambda: put() == 1), True)
    deleted = run_as(cluster, team, f"fs rm --recursive /{team}/files").returncode
    cluster.expect("ceilings", "the exit code of a full team's deletion", deleted, 0)
    cluster.expect("ceilings", "whether it has room again", comes_true(lambda: put() == 0), True)


def steering(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """Chains of tasks are paused and resumed, and then cancelled and retried. A second write of a path would fail."""
    name = f"paused-{cluster.recorder.new_id()}"
    tasks: list[dict[str, object]] = [
        dict(
            after=[str(n - 20)] * (n >= 20),
            sim=dict(sleep_ms=draw.randrange(600), writes=[dict(path=f"/{name}/{n}", bytes=100)]),
        )
        for n in range(400)
    ]
    with open(path := f"{cluster.folder}/data/{name}.jsonl", "w") as file:
        file.write(lines(tasks))

    def started() -> set[tuple[str, ...]]:
        query = f"select id, attempts from tasks where job = '{name}' and state in ('running', 'done')"
        return set(map(tuple, cluster.rows(query, 300)))

    cluster.insist(f"submit {path} --name {name}")
    for stop, go_on in (("pause", "resume"), ("cancel", "retry")):
        time.sleep(draw.uniform(0, 1))
        if cluster.run(f"--timeout 200 job {stop} {name}").returncode:
            [[state]] = cluster.rows(f"select state from jobs where job = '{name}'", 300)
            cluster.expect("pause", f"the state of a job that refuses to {stop}", state, "done")
            break
        before = started()
        time.sleep(draw.uniform(2, 8))
        cluster.expect(
            "pause", f"the list of tasks that began after `job {stop}`", sorted(started() - before), []
        )
        cluster.run(f"--timeout 200 job {go_on} {name}")
    cluster.expect_exit("pause", f"--timeout 200 job wait {name}", 0, limit=300)
    cluster.expect_exit("pause", f"--timeout 200 verify {path} --name {name} --allow-reruns", 0)
