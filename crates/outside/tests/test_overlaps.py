"""Random jobs that overlap. Each is an executor, so that a seed decides the order of all their steps."""

import contextlib
import os
import random
import uuid

import pytest
import tablestack
from conftest import eventually

SEEDS = range(int(os.environ.get("OVERLAP_SEEDS", "4")))
JOBS, STEPS = 5, 30
SHOW = "for it in $(find in -type f | sort); do echo ${it#in} $(cat $it); done >out"


class Jobs:
    """Open jobs, of which the later have the higher numbers."""

    def __init__(self, cluster, stack, top, reuses):
        client, self.cluster, self.top = stack.enter_context(tablestack.Client(cluster.access)), cluster, top
        self.names = [uuid.uuid4().hex for _ in reuses]
        self.executors = [client.executor(name, reuse=it) for name, it in zip(self.names, reuses)]
        for name in self.names:
            stack.callback(cluster, "job", "cancel", name, code=None)

    def write(self, job, target, names, text, first="true"):
        """A file has no `names`."""
        make = " ".join(f"mkdir -p $(dirname out/{it}); echo {text} >out/{it};" for it in names)
        script = f"{first}; " + (f"mkdir out; {make}" if names else f"echo {text} >out")
        outputs = {"out/" if names else "out": f"{self.top}/{target}"}
        return (
            self.executors[job]
            .options(id=target.replace("/", "-"))
            .run(["sh", "-c", script], outputs=outputs)
        )

    def read(self, job, target, is_folder):
        """What the reader has seen, by the names below `target`, or its error."""
        result = f"/seen/{uuid.uuid4().hex}"
        inputs = {"in/" if is_folder else "in": f"{self.top}/{target}"}
        future = self.executors[job].run(["sh", "-c", SHOW], inputs=inputs, outputs={"out": result})
        if error := future.exception():
            return str(error)
        lines = self.cluster("fs", "get", result, "-").splitlines()
        return {name.strip("/"): text for name, _, text in (it.rpartition(" ") for it in lines)}


def steps_of(seed):
    """A job writes each target once, and reads only after it has written."""
    pick, written = random.Random(seed), []
    reuses = [pick.random() < 0.75 for _ in range(JOBS)]
    steps = []
    while len(steps) < STEPS:
        job, target = pick.randrange(JOBS), pick.choice(["parts/a", "parts/b", "file", "folder"])
        if (job, target) in written:
            wider = {"parts/a": "parts", "parts/b": "parts", "folder": "folder/sub/y"}
            steps.append(("read", job, pick.choice([target, wider.get(target, target)]), None))
        # Without --reuse, only a URL's output replaces another.
        elif reuses[job] or all(target != it for _, it in written):
            written.append((job, target))
            steps.append(("write", job, target, pick.choice(["one", "two", "three"])))
    return reuses, steps


def play(cluster, top, seed, get):
    reuses, steps = steps_of(seed)
    outcomes, made = [], {}
    with contextlib.ExitStack() as stack:
        jobs = Jobs(cluster, stack, top, reuses)
        for verb, job, target, text in steps:
            if verb == "write":
                error = jobs.write(job, target, ["x", "sub/y"] * (target == "folder"), text).exception()
                made[job, target] = None if error else text
                outcomes.append(
                    (error is None, [get(it) for it in ("parts/a", "parts/b", "file", "folder/x")])
                )
                continue
            own = {it: text for (by, it), text in made.items() if by == job and text}
            if not any(target.startswith(it) or it.startswith(target) for it in own):
                continue
            seen = jobs.read(job, target, target in ("parts", "folder"))
            for name, text in seen.items() if isinstance(seen, dict) else ():
                path = f"{target}/{name}".strip("/")
                assert own.get("folder" if path.startswith("folder") else path, text) == text
            outcomes.append(seen)
    return outcomes


@pytest.mark.parametrize("seed", SEEDS)
def test_urls_give_the_results_of_cluster_paths(cluster, place, seed):
    top = f"/{uuid.uuid4().hex}"

    def get(name):
        said = cluster("fs", "get", f"{top}/{name}", "-", code=None).encode()
        return None if b"no such file" in said else said

    for inside, outside in zip(
        play(cluster, top, seed, get), play(cluster, place.url, seed, place.get), strict=True
    ):
        if isinstance(inside, str):
            # A cluster file does not know all the jobs that it has displaced, so its readers fail more often.
            assert isinstance(outside, str) or "which a later job has replaced" in inside
        else:
            assert outside == inside


@pytest.mark.parametrize("seed", SEEDS)
def test_jobs_that_share_a_folder_publish_and_read_only_their_own_bytes(cluster, place, tmp_path, seed):
    pick, every = random.Random(seed), ["a", "b", "c", "d", "sub/e", "sub/f", "sub/g", "h"]
    names = [pick.sample(every, pick.randint(1, 3)) for _ in range(JOBS)]
    # Each job commits its folder, exports it unless it is cancelled, and reads it.
    turns = pick.sample(list(range(JOBS)) * 3, 3 * JOBS)
    owners, objects, futures = {}, {}, {}
    with contextlib.ExitStack() as stack:
        jobs = Jobs(cluster, stack, place.url, [pick.random() < 0.5 for _ in range(JOBS)])
        for at, job in enumerate(turns):
            name, turn = jobs.names[job], turns[:at].count(job)
            is_own = all(owners.get(it) == job for it in names[job])
            if turn == 0:
                gate = tmp_path / str(job)
                hold = f"touch {gate}.began; until [ -e {gate} ]; do sleep 0.02; done"
                future = jobs.write(job, "d", names[job], job, hold)
                eventually(gate.with_suffix(".began").exists)
                cluster("job", "pause", name)
                gate.touch()
                ended = f"select state from tasks where job = '{name}' and id = 'd' and state in ('done', 'failed')"
                is_done = eventually(lambda ended=ended: cluster.sql(ended)) == [["done"]]
                assert is_done == all(owners.get(it, job) <= job for it in names[job])
                if is_done:
                    futures[job] = future
                    owners |= dict.fromkeys(names[job], job)
            elif job not in futures:
                continue
            elif turn == 1 and pick.random() < 0.2:
                cluster("job", "cancel", name)
                del futures[job]
            elif turn == 1:
                cluster("job", "resume", name)
                assert (futures[job].exception() is None) == is_own
                objects |= dict.fromkeys(names[job] if is_own else (), f"{job}\n".encode())
            else:
                seen = jobs.read(job, "d", True)
                assert (
                    seen == dict.fromkeys(names[job], str(job)) if is_own else "a later job has made" in seen
                )
            assert {it: data for it in every if (data := place.get(f"d/{it}"))} == objects
