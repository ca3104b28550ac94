"""Job files: what is refused, what fails, and what cancelling and retrying do."""

import os
import sys
from functools import partial
from pathlib import Path

from harness import FAILED, INVALID, TABLESTACK, storm, until

FLAWS = {
    "unknown field": [{"id": "x", "sim": {}, "colour": 1}],
    "duplicate id": [{"id": "t0", "sim": {}}],
    "unknown id": [{"id": "x", "after": ["nobody"], "sim": {}}],
    "cycle": [{"id": "x", "after": ["y"], "sim": {}}, {"id": "y", "after": ["x"], "sim": {}}],
    "wrong count": [{"id": "x", "messages": 2, "sim": {}}],
}


def writer(job, id, sleep_ms=0, reads=(), **more):
    sim = {"sleep_ms": sleep_ms, "reads": list(reads), "writes": [{"path": f"/{job}/{id}", "bytes": 100}]}
    return {"id": id, "sim": sim, **more}


def chains(job, needed):
    """Forty chains of three. The middle tasks of ten read a file that no task writes."""
    for n in range(40):
        yield writer(job, f"a{n}")
        yield writer(job, f"b{n}", reads=[needed] * (n < 10), after=[f"a{n}"])
        yield writer(job, f"c{n}", reads=[f"/{job}/b{n}"], after=[f"b{n}"])


def tasks_of(cluster, job):
    query = f"select id, state, started_at, finished_at, result from tasks where job = '{job}'"
    return {row["id"]: row for row in cluster.rows(query)}


def in_state(tasks, state):
    return {id for id, row in tasks.items() if row["state"] == state}


def files_of(cluster, job):
    return set(cluster.run("fs", "ls", f"/{job}").stdout.split())


def test_a_different_file_is_refused_and_harms_nothing(cluster):
    def submit(turn):
        job = f"j{turn}"
        tasks = [writer(job, f"t{n}") for n in range(300)]
        file = cluster.job_file(job, tasks)
        cluster.run("submit", file, "--name", job)
        for other in [tasks[:-1], [], tasks + FLAWS["unknown field"]]:
            refused = cluster.run("submit", cluster.job_file("other", other), "--name", job, check=False)
            assert refused.returncode != 0 and "different" in refused.stderr
        cluster.run("run", file, "--name", job)
        cluster.run("verify", file, "--name", job, "--allow-reruns")

    storm(cluster, submit, least=5)


def test_an_invalid_job_ends_invalid(cluster):
    def run(flaw, turn):
        job = f"{flaw}-{turn}"
        file = cluster.job_file(job, [{"id": f"t{n}", "sim": {}} for n in range(50)] + FLAWS[flaw])
        ended = cluster.run("run", file, "--name", job, check=False)
        assert ended.returncode == INVALID and "line" in ended.stderr
        assert cluster.value(f"select state from jobs where job = '{job}'") == "invalid"

    storm(cluster, *(partial(run, flaw) for flaw in FLAWS), least=5)


def test_a_failed_task_has_no_effects_and_skips_only_what_waits_for_it(cluster):
    def run(turn):
        job = f"j{turn}"
        file = cluster.job_file(job, chains(job, "/missing"))
        assert cluster.run("run", file, "--name", job, check=False).returncode == FAILED
        tasks = tasks_of(cluster, job)
        assert in_state(tasks, "failed") == {f"b{n}" for n in range(10)}
        assert in_state(tasks, "skipped") == {f"c{n}" for n in range(10)}
        assert files_of(cluster, job) == in_state(tasks, "done") and len(in_state(tasks, "done")) == 100

    storm(cluster, run, least=5)


def test_nothing_starts_or_finishes_after_a_cancellation(cluster):
    def cancel(way, turn):
        job = f"{way}{turn}"
        tasks = [writer(job, f"t{n}", sleep_ms=50) for n in range(1000)]
        endless = {"id": "endless", "sim": {"sleep_ms": 3_600_000}}
        cluster.run("submit", cluster.job_file(job, [*tasks, endless]), "--name", job)
        until(lambda: in_state(tasks_of(cluster, job), "done"), "a task is done")
        if way == "command":
            cluster.run("job", "cancel", job)
        else:
            cluster.rows(f"call cancel_job('{job}'); select 1")
        then = tasks_of(cluster, job)
        assert not in_state(then, "running") and files_of(cluster, job) == in_state(then, "done")
        cancelled.append((job, then))

    cancelled = []
    storm(cluster, partial(cancel, "command"), partial(cancel, "call"), least=4)
    for job, then in cancelled:
        assert tasks_of(cluster, job) == then
        cluster.run("job", "rm", job)
        assert tasks_of(cluster, job) == {} and files_of(cluster, job) == in_state(then, "done")


def test_a_retry_runs_only_what_failed_or_was_skipped(cluster):
    def results(tasks):
        return {id: row["result"] for id, row in tasks.items()}

    def retry(turn):
        job, needed = f"j{turn}", f"/needed/{turn}"
        cluster.run("run", cluster.job_file(job, chains(job, needed)), "--name", job, check=False)
        before = tasks_of(cluster, job)
        cluster.run("fs", "put", "-", needed, input="now it is there")
        cluster.run("job", "retry", job)
        cluster.run("job", "wait", job)
        after = tasks_of(cluster, job)
        assert len(in_state(before, "done")) == 100 and len(in_state(after, "done")) == 120
        assert all(after[id] == before[id] for id in in_state(before, "done"))

        twin = f"twin{turn}"
        cluster.run("run", cluster.job_file(twin, chains(twin, needed)), "--name", twin)
        assert results(after) == results(tasks_of(cluster, twin))

    storm(cluster, retry, least=4)


SNAKEFILE = """
rule total:
    input: expand("square/{n}", n=range(4))
    output: "total"
    shell: "cat {input} | xargs > {output}"
rule square:
    output: "square/{n}"
    shell: "sleep 2; echo $(({wildcards.n} * {wildcards.n})) > {output}"
"""


def test_a_snakemake_workflow_never_hears_of_a_fault(cluster):
    def run(turn):
        folder = cluster.folder / f"workflow-{turn}"
        folder.mkdir()
        (folder / "Snakefile").write_text(SNAKEFILE)
        env = {"PATH": f"{Path(TABLESTACK).parent}:{os.environ['PATH']}"}
        arguments = ["-m", "snakemake", "--executor=tablestack", "--jobs=4", "--quiet=all"]
        assert cluster.spawn(*arguments, program=sys.executable, env=env, cwd=folder).wait() == 0
        assert (folder / "total").read_text() == "0 1 4 9\n"

    storm(cluster, run, least=1)
