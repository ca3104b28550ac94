"""Programs under faults: reuse, folders, cached inputs, temporary outputs, logs, resources and Slurm's commands."""

import gzip
import hashlib
import json
import os
import random
import subprocess

from harness import FAILED, faults, storm, until


def shell(id, script, inputs=(), outputs=(), **more):
    program = {"argv": ["bash", "-ec", script], "inputs": dict(inputs), "outputs": dict(outputs)}
    return {"id": id, "group": id, "exec": program, **more}


def test_a_job_that_reuses_has_the_outputs_of_a_fresh_one(cluster):
    chance, files = random.Random(1), cluster.client(120).files
    parents = [sorted(chance.sample(range(n), min(n, 2))) for n in range(10)]
    sources, edits = ["first"] * 10, [-1] * 10
    files.pipe({f"/source/{n}": b"first" for n in range(10)})

    def run(name):
        tasks = [
            shell(
                f"t{n}",
                f"(cat source {' '.join(map(str, its))}; printf %s {edits[n]}) | md5sum | head -c 32 > out",
                {"source": f"/source/{n}"} | {str(it): f"/out/{it}" for it in its},
                {"out": f"/out/{n}"},
                after=[f"t{it}" for it in its],
            )
            for n, its in enumerate(parents)
        ]
        return json.loads(cluster.run("run", cluster.job_file(name, tasks), "--reuse", "--json").stdout)

    def mend(turn):
        changed = chance.randrange(10)
        if turn % 2:
            edits[changed] = turn
        else:
            sources[changed] = f"{turn:5}"
            files.pipe_file(f"/source/{changed}", sources[changed].encode())
        report, stale, outputs = run(f"j{turn}"), {changed}, []
        for n, its in enumerate(parents):
            text = sources[n] + "".join(outputs[it] for it in its) + str(edits[n])
            outputs.append(hashlib.md5(text.encode()).hexdigest())
            stale |= {n} if stale.intersection(its) else set()
        assert [files.cat_file(f"/out/{n}").decode() for n in range(10)] == outputs
        assert report["reused"] == 10 - len(stale)

    run("first")
    storm(cluster, mend, least=10)


def test_folders_and_cached_inputs_come_whole_and_temporary_ones_go(cluster):
    files = cluster.client(120).files

    def pipeline(turn):
        late = "mkdir -p tree/a/empty; (sleep 0.3; seq 400000 > tree/a/large; echo x > tree/small) &"
        vandal = """[ -z "$(ls -A $TMPDIR)" ]; [ $OMP_NUM_THREADS = 2 ]; touch $TMPDIR/litter
            [ -d in/a/empty ]; cat in/a/large in/small | md5sum | head -c 32 > out
            printf harm | dd of=in/a/large conv=notrunc; rm in/small"""
        tree = f"/j{turn}/tree"
        tasks = [shell("make", late, outputs={"tree/": tree}, temporary=[tree])]
        tasks += [
            shell(f"r{n}", vandal, {"in/": tree}, {"out": f"/j{turn}/{n}"}, after=["make"], slots=2)
            for n in range(24)
        ]
        cluster.run("run", cluster.job_file(f"j{turn}", tasks))
        assert files.cat(files.find(f"/j{turn}")) == {f"/j{turn}/{n}": digest for n in range(24)}
        assert not files.exists(tree)

    digest = hashlib.md5("".join(f"{n}\n" for n in [*range(1, 400001), "x"]).encode()).hexdigest().encode()
    storm(cluster, pipeline, least=3)
    mark = cluster.folder / "started"
    assert cluster.run("exec", "--output=out=/j0/0", "--", "touch", mark, check=False).returncode == FAILED
    assert not mark.exists()


def test_a_follower_gets_each_line_once_through_failovers(cluster):
    def follow(turn):
        task = shell("t", "for n in $(seq 30); do echo $n; sleep 0.1; done")
        cluster.run("submit", cluster.job_file(f"j{turn}", [task]), "--name", f"j{turn}")
        lines = cluster.run("task", "log", f"j{turn}", "t", "--follow").stdout.split()
        assert lines == [str(n) for n in range(1, 31)]

    storm(cluster, follow, least=3, faults=faults.FAILOVERS * 2)


def test_only_its_owner_cancels_a_task_and_a_retry_runs_its_dependants(cluster):
    alice, bob = (("--cluster", cluster.issue("submitter", name)) for name in ("alice", "bob"))

    def cancel(turn):
        job, gate = f"j{turn}", cluster.folder / f"gate{turn}"
        tasks = [shell("a", f"echo begun; [ -e {gate} ] || sleep 999"), shell("b", "true", after=["a"])]
        cluster.run(*alice, "submit", cluster.job_file(job, tasks), "--name", job)
        until(lambda: "begun" in cluster.run("task", "log", job, "a", check=False).stdout, "it has begun")
        for command in (("task", "cancel", job, "a"), ("job", "cancel", job)):
            assert cluster.run(*bob, *command, check=False).returncode == FAILED
        cluster.run(*alice, "task", "cancel", job, "a")
        assert cluster.run("job", "wait", job, check=False).returncode == FAILED
        states = cluster.rows(f"select state from tasks where job = '{job}' order by id")
        assert states == [{"state": "cancelled"}, {"state": "skipped"}]
        assert "begun" in cluster.run("task", "log", job, "a", "--attempt=1").stdout
        for command in ("retry", "rm"):
            assert cluster.run(*bob, "job", command, job, check=False).returncode == FAILED
        gate.touch()
        cluster.run(*alice, "job", "retry", job)
        cluster.run("job", "wait", job)

    storm(cluster, cancel, least=3, faults=faults.OF_STORES)


def test_no_gpu_is_shared_and_a_glutton_dies_alone(cluster):
    def job(name):
        own = f"flock --nonblock {cluster.folder}/gpu$TABLESTACK_GPUS sleep 0.2"
        tasks = [shell(f"g{n}", own, resources={"gpu": 1}) for n in range(8)]
        return cluster.job_file(
            name, [*tasks, shell("glutton", "(head -c 300M /dev/zero; sleep 99) | tail", memory_mb=50)]
        )

    def compete(turn):
        assert cluster.run("run", job(f"j{turn}"), "--name", f"j{turn}", check=False).returncode == FAILED
        [row] = cluster.rows(f"select id, error from tasks where job = 'j{turn}' and state <> 'done'")
        assert row["id"] == "glutton" and "50 MB" in row["error"]

    cluster.run("submit", job("j0"), "--name=j0")
    until(lambda: "gpu" in cluster.run("task", "explain", "j0", "g0").stdout.lower(), "it says what it lacks")
    cluster.add_worker("--slots=16", "--resource=gpu=2")
    storm(cluster, compete, least=3)


def test_owners_share_the_slots_evenly(cluster):
    for owner, jobs in (("alice", 6), ("bob", 1)):
        access = cluster.issue("submitter", owner)
        for n in range(jobs):
            cluster.run(
                "--cluster",
                access,
                "exec",
                "--no-wait",
                "--array=1-2000",
                f"--name={owner}{n}",
                "--",
                "sleep",
                1,
            )
    until(lambda: cluster.value("select count(*) from leases where job = 'bob0'") >= 13, "bob has about half")


def test_a_list_gives_its_items_and_a_dead_producer_no_whole_job(cluster):
    items, files = ["é a", "b"], cluster.client().files
    forms = [
        "\r\n".join(items).encode("utf-8-sig"),
        "\r".join(items).encode("utf-16"),
        gzip.compress("é a\n\nb\n".encode()),
    ]
    for n, form in enumerate(forms):
        (path := cluster.folder / "list").write_bytes(form)
        command = [
            "exec",
            "--json",
            f"--name=j{n}",
            "--each",
            path,
            f"--output=out=/{n}/{{}}",
            "--",
            "touch",
            "out",
        ]
        assert [bool(json.loads(cluster.run(*command).stdout).get("already_ended")) for _ in "12"] == [
            False,
            True,
        ]
        assert set(files.find(f"/{n}")) == {f"/{n}/{it}" for it in items}

    producer = """(echo '{"id":"a","sim":{}}'; kill -9 $BASHPID) | cat"""
    assert cluster.run("fs", "put", "--from", producer, "/half", check=False).returncode == FAILED
    assert not files.exists("/half")
    assert (
        cluster.run(
            "run",
            "--from",
            f"{cluster.program} generate independent --tasks 9000; {producer}",
            "--name=half",
            check=False,
        ).returncode
        == FAILED
    )
    until(lambda: cluster.value("select submitter_lost from jobs where job = 'half'"), "the loss is noticed")


def test_slurm_jobs_keep_their_dependencies(cluster):
    cluster.run("slurm-commands", cluster.folder / "bin")

    def batch(turn):
        (folder := cluster.folder / f"batch{turn}").mkdir()

        def sbatch(*words):
            command = [cluster.folder / "bin/sbatch", "--parsable", *words]
            env = os.environ | {"TABLESTACK_CLUSTER": str(cluster.access)}
            return subprocess.check_output(command, cwd=folder, env=env, text=True).strip()

        first = sbatch(
            "--array=1-4", "--wrap", "sleep 0.3; echo $SLURM_ARRAY_TASK_ID > part$SLURM_ARRAY_TASK_ID"
        )
        sbatch("--wait", f"--dependency=afterok:{first}", "--wrap", "cat part? > all")
        assert (folder / "all").read_text().split() == list("1234")

    storm(cluster, batch, least=3)
