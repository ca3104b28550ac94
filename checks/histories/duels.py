"""Renames race with tasks that have read through the renamed names. Some tasks outlast their walks' reader bits."""

import argparse
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import tablestack
from cluster import Cluster

Task = dict[str, Any]
DEPTH = 4
SLEEPS_MS = [0, 0, 20, 300, 3000, 7500, 13_000]


def task(id: str, after: list[str], **sim: object) -> Task:
    return dict(id=id, group=id, after=after, sim=sim)


def way(top: str) -> list[str]:
    """The names from `top` down to its file. A few ways have more names than one walk follows."""
    stride = 20 if top.endswith("7") else 1
    return [top + "/d" * level * stride for level in range(DEPTH + 1)]


def builders(top: str) -> list[Task]:
    """Each level is made by another group, so the names on the way have different homes. The last task's id is `top`."""
    tasks: list[Task] = []
    for level, path in enumerate(way(top)):
        id, file = (top, path) if level == DEPTH else (f"{top}:{level}", f"{path}/beside")
        tasks.append(task(id, [it["id"] for it in tasks[-1:]], writes=[dict(path=file, bytes=20)]))
    return tasks


def submit(cluster: Cluster, client: tablestack.Client, name: str, tasks: list[Task]) -> tablestack.Job:
    with open(path := f"{cluster.folder}/data/{name}.jsonl", "w") as file:
        file.writelines(json.dumps(it) + "\n" for it in tasks)
    return client.submit_file(path, name)


def rings(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """Each task of a ring reads its file, and moves or deletes a name on the way to the next one's. Not all can be done."""
    name, tasks = f"rings-{cluster.recorder.new_id()}", []
    circles: list[dict[str, str]] = []
    for ring in range(30):
        tops = [f"/{name}/{ring}-{n}" for n in range(draw.choice([2, 2, 3, 5]))]
        circles.append({})
        for own, other in zip(tops, tops[1:] + tops):
            victim = circles[-1][f"{own}!"] = draw.choice(way(other))
            harm: Task = draw.choice(
                [dict(deletes=[victim]), dict(renames=[{"from": victim, "to": f"{own}-loot"}])]
            )
            tasks += builders(own)
            tasks.append(task(f"{own}!", tops, reads=way(own)[-1:], sleep_ms=draw.choice(SLEEPS_MS), **harm))
    with tablestack.Client(timeout=300) as client:
        job = submit(cluster, client, name, tasks)
        job.wait(400)
        states = dict(cluster.rows(f"select id, state from tasks where job = '{name}'", 300))
        for circle in circles:
            fates = {id: f"{states[id]} {client.files.exists(victim)}" for id, victim in circle.items()}
            what = "the set of a ring's states, each with whether its victim is left,"
            cluster.expect(
                "duels", what, sorted(set(fates.values())), ["done False", "failed True"], fates=fates
            )
        job.remove()
        client.files.rm(f"/{name}", recursive=True)


def overtaken(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """A client moves a name on the way to a task's input. If the task has no output by then, it must never have one."""
    name = f"overtaken-{cluster.recorder.new_id()}"
    sleeps = {f"/{name}/{n}": draw.choice(SLEEPS_MS) for n in range(24)}
    readers = [
        task(top, [], reads=way(top)[-1:], sleep_ms=ms, writes=[dict(path=f"{top}-out", bytes=1)])
        | dict(group=f"{top}!")
        for top, ms in sleeps.items()
    ]
    with tablestack.Client(timeout=300) as client, ThreadPoolExecutor(len(sleeps)) as pool:

        def move(top: str) -> bool:
            time.sleep(sleeps[top] / 1000 * draw.choice([draw.random(), 1]) + draw.uniform(0, 0.1))
            client.files.mv(draw.choice(way(top)), f"{top}-moved")
            return client.files.exists(f"{top}-out")

        build = submit(cluster, client, f"{name}-build", [it for top in sleeps for it in builders(top)])
        cluster.expect("duels", "the state of a job without races", build.wait(400).state, "done")
        job = submit(cluster, client, name, readers)
        had_output = list(pool.map(move, sleeps))
        job.wait(400)
        states = dict(cluster.rows(f"select id, state from tasks where job = '{name}'", 300))
        for top, was_first in zip(sleeps, had_output):
            cluster.expect("duels", f"the state of {top}", states[top], "done" if was_first else "failed")
        build.remove()
        job.remove()
        client.files.rm(f"/{name}", recursive=True)


def rewritten(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """A program's input gets a new version, which keeps its inode. An output that appears later must be of that version."""
    name = f"rewritten-{cluster.recorder.new_id()}"
    sleeps = {f"/{name}/{n}": draw.choice(SLEEPS_MS) / 1000 for n in range(12)}
    with tablestack.Client(timeout=300) as client, ThreadPoolExecutor(len(sleeps)) as pool:

        def copier(top: str) -> Task:
            argv = ["sh", "-c", f"cp in out; sleep {sleeps[top]}"]
            program = dict(argv=argv, inputs={"in": way(top)[-1]}, outputs={"out": f"{top}-out"})
            return dict(id=top, group=f"{top}!", exec=program)

        def rewrite(top: str) -> bool:
            time.sleep(sleeps[top] * draw.choice([draw.random(), 1]) + draw.uniform(0, 0.2))
            with open(f"{cluster.folder}/data/mounts/0{way(top)[-1]}", draw.choice(["a", "r+"])) as file:
                file.write("a new version")
            return client.files.exists(f"{top}-out")

        submit(cluster, client, f"{name}-build", [it for top in sleeps for it in builders(top)]).wait(400)
        job = submit(cluster, client, name, list(map(copier, sleeps)))
        had_output = list(pool.map(rewrite, sleeps))
        job.wait(400)
        for top, was_first in zip(sleeps, had_output):
            is_new = b"a new version" in client.files.cat_file(f"{top}-out")
            cluster.expect(
                "duels", f"whether {top} came first, or read the new version", was_first or is_new, True
            )
