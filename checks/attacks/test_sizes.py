"""One call, task or query must not stop the cluster. A node that outgrows its machine is killed, which fails a check."""

import base64
import contextlib
import os
import subprocess
import time

import pytest
import tablestack

from harness import FAILED, faults, until

LIMIT = "--memory-limit=700M"


def assert_serves(cluster):
    """Also after a restart of all, which runs again whatever was logged."""
    for name in ["before", "after"]:
        cluster.run("run", cluster.night(name, 300), patience=60)
        if name == "before":
            for store in cluster.stores:
                store.kill()
            cluster.start(workers=0)


def runaway(effect):
    def loop():
        task, n = tablestack.current_task(), 0
        while n := n + 1:
            effect(task, n)

    return loop


EFFECTS = {
    "sends": lambda task, n: task.send("progress", bytes(500)),
    "writes": lambda task, n: task.write(f"/{'x' * 200}/{n}", b""),
    "deep writes": lambda task, n: task.write(f"/{n}{'/a' * 2000}", b""),
    "spawns": lambda task, n: task.spawn(len, f"{n:400}"),
}


@pytest.mark.parametrize("effect", EFFECTS)
def test_a_runaway_function_fails_and_the_stores_go_on(unstarted, effect):
    cluster = unstarted.start(workers=1, tuning=[LIMIT])
    job = cluster.client().executor("runaway")
    assert job.submit(runaway(EFFECTS[effect])).exception(120)
    assert_serves(cluster)


def test_steps_do_not_outgrow_the_memory_limit(unstarted):
    cluster = unstarted.start(workers=0, tuning=["--memory-limit=300M"])
    client, saved = cluster.client(timeout=3), 0
    with pytest.raises(tablestack.Error, match="memory"):
        for saved in range(1000):
            with client.mailbox(f"box{saved}").peek() as step:
                step.state = os.urandom(1 << 20)
    assert saved >= 20
    client.mailbox("box0").remove()


def test_tasks_do_not_overfill_a_mailbox(cluster):
    def send():
        for _ in range(50_000):
            tablestack.current_task().send("box", b"")

    client = cluster.client()
    job, mailbox = client.executor("senders"), client.mailbox("box")
    with contextlib.suppress(TimeoutError, tablestack.TaskFailed):
        for _ in range(40):
            job.submit(send).result(10)
    assert 1_000_000 < mailbox.peek(1).waiting < 1_500_000


def test_an_output_that_no_disk_could_hold_fails_its_task(unstarted):
    cluster = unstarted.prepare(tuning=["--disk-reserve=600M"])
    huge = {"id": "huge", "sim": {"writes": [{"path": "/huge", "bytes": 1 << 50}]}}
    with contextlib.ExitStack() as disks:
        for store in cluster.stores:
            disks.enter_context(store.small_disk(mib=900))
        cluster.start(workers=1)
        assert cluster.run("run", cluster.job_file("huge", [huge]), check=False).returncode == FAILED
        cluster.run("--timeout=90", "fs", "put", "-", "/small", input="there is room again")


def test_a_wide_fan_out_arrives_whole_or_not_at_all(unstarted):
    cluster, children = unstarted.start(workers=1, partitions=2), 20_000

    def fan_out():
        for n in range(children):
            tablestack.current_task().options(slots=1000).spawn(len, f"{n:4000}")

    job = cluster.client().executor("fan")
    expected = 1 if job.submit(fan_out).exception(120) else 1 + children
    until(lambda: cluster.value("select count(*) from tasks") == expected, "all children are saved")
    job.cancel()
    assert_serves(cluster)


def test_an_emptied_store_is_rebuilt_though_its_lines_are_long(unstarted):
    cluster = unstarted.start(workers=0, partitions=2)
    lines = (base64.b64encode(os.urandom(3_200_000)).decode() for _ in range(64))
    tasks = ({"id": f"t{n}", "group": "g", "exec": {"argv": ["true", line]}} for n, line in enumerate(lines))
    cluster.run("submit", cluster.job_file("long", tasks))
    # Until checkpoints have taken the place of the log.
    time.sleep(12)
    faults.empty_disk(cluster, lambda stores: stores[2])
    cluster.await_health()


def test_full_stores_start_again_in_the_memory_that_they_had(unstarted):
    """Stores that evict in good time are never full. These evict only once they are, and die just then."""
    cluster = unstarted.start(workers=0, tuning=["--memory-limit=400M", "--evict-above=1T"])
    night = cluster.spawn("generate", "night", "--tasks=40000000", stdout=subprocess.PIPE)
    submit = cluster.spawn("submit", "-", stdin=night.stdout)
    until(lambda: all("its memory limit" in it.log.read_text() for it in cluster.stores), "all are full", 240)
    submit.kill()
    tasks, peak = cluster.value("select tasks from jobs"), max(store.peak_mib for store in cluster.stores)
    for store in cluster.stores:
        store.kill()
    cluster.start(workers=0)
    assert cluster.value("select tasks from jobs") >= tasks > 100_000
    assert max(store.peak_mib for store in cluster.stores) < 1.25 * peak

    # No eviction ends this shortage.
    cramped = cluster.stores[0]
    cramped.stop()
    cramped.arguments = [
        it if it != "--memory-limit=400M" else "--memory-limit=20M" for it in cramped.arguments
    ]
    cramped.start()
    night = cluster.spawn("generate", "night", "--tasks=40000000", "--seed=9", stdout=subprocess.PIPE)
    submit = cluster.spawn("--timeout=3", "submit", "-", stdin=night.stdout, stderr=subprocess.PIPE)
    assert b"memory" in submit.communicate()[1]


GREEDY_QUERIES = [
    "select distinct id from tasks where partition_id = 1 order by id limit 9999999999999999",
    "select id, max(attempts) m from tasks group by id order by m desc limit 9999999999999999",
    "select id from tasks order by id limit 9223372036854775807 offset 9223372036854775807",
    "select approx_percentile_cont(run_ms, 0.5, 9999999999999999) from tasks",
    "select count(*) from tasks where id like repeat('%_', 50000)",
    "select count(*) from tasks where id ~ '((a{1000}){1000}){1000}'",
    "select count(*) from tasks where lpad(id, 2000000000) = 'x'",
    "select count(*) from tasks where attempts::decimal(76, 75) * slots::decimal(76, 0) > 0",
    "select count(*) from tasks where arrow_cast(id, 'FixedSizeList(2000000000, Utf8)') is null",
    "select count(*) from tasks where arrow_cast(null, 'FixedSizeBinary(2000000000)') = arrow_cast(id, 'Binary')",
    "select count(*) from tasks group by cube(job, id, state, slots, attempts, worker, result, error, wait_ms, run_ms)",
    f"select max(case when attempts > 0 then '{'x' * 100_000}' else id end) from tasks",
    f"select count(distinct coalesce(error, '{'x' * 100_000}')) from tasks",
    "select ntile(9999999999999999) over (order by id), lag(id, 9999999999999999) over (order by id) from tasks",
    "select count(*) from tasks where length(repeat(id, 100000000)) > attempts",
    "select count(*) from tasks where length(round(attempts::numeric, 2000000000)::text) > 0",
    "select count(*) from tasks where length(regexp_replace(result, '', repeat(result, 1000), 'g')) > 0",
    "select count(*) from tasks where length(to_char(started_at, repeat('Month', 10000000))) > 0",
    "select count(*) from tasks where result ~ '(([0-9a-f]{200}){200}){200}'",
    "select count(*) from tasks where result like repeat('%' || id, 100000)",
    "select length(string_agg(result, repeat('x', 1000000))) from tasks",
    "select percentile_cont(0.5) within group (order by a.run_ms) from tasks a, tasks b",
    "select count(distinct a.result || b.id) from tasks a, tasks b",
    "select count(*) from tasks where id in (select value::text from generate_series(1, 9999999999999))",
]


def test_no_query_takes_a_store_down(unstarted):
    cluster = unstarted.start(workers=1, slots=2000, tuning=["--sql-memory=200M", "--sql-timeout=5"])
    cluster.run("run", cluster.job_file("tasks", [{"id": f"t{n}", "sim": {}} for n in range(40_000)]))
    for query in GREEDY_QUERIES:
        cluster.run("--cluster", cluster.folder / "observer.toml", "sql", query, check=False)
        assert all(store.is_running and store.peak_mib < 700 for store in cluster.stores), query[:200]
        assert cluster.value("select count(*) from tasks") == 40_000


def test_many_runaways_on_many_partitions_together_fail(unstarted):
    cluster = unstarted.start(workers=4, partitions=16, tuning=[LIMIT])
    job = cluster.client().executor("runaways")
    futures = [job.submit(runaway(EFFECTS["sends"])) for _ in range(16)]
    assert all(future.exception(200) for future in futures)


def test_many_modest_tasks_that_fill_the_stores_wait_and_do_not_fail(unstarted):
    """Each makes 100,000 directories. All run at once."""
    cluster = unstarted.start(workers=4, slots=64, tuning=[LIMIT])

    def task(n):
        writes = [{"path": f"/{n}-{k}{'/a' * 2000}", "bytes": 0} for k in range(50)]
        return {"id": f"t{n}", "sim": {"sleep_ms": 3000, "writes": writes}}

    cluster.run("submit", cluster.job_file("modest", map(task, range(256))), "--name=modest")
    is_full = "select count(*) from replicas where short_of = 'memory'"
    until(lambda: cluster.value(is_full), "the stores are full")
    time.sleep(10)
    assert cluster.value("select failed from jobs") == 0
    cluster.run("job", "cancel", "modest")


def test_thousands_of_tasks_with_one_report_each_do_not_outgrow_the_stores(unstarted):
    """All run at once, and together they send twice what the stores may hold, to tasks that cannot start."""
    cluster = unstarted.start(workers=2, slots=1600, tuning=[LIMIT])
    receivers = [{"id": f"r{n}", "slots": 9999, "messages": 200_000, "sim": {}} for n in range(16)]
    sends = [[{"to": f"r{n}", "bytes": 512}] * 1000 for n in range(16)]
    senders = [{"id": f"s{n}", "sim": {"sleep_ms": 8000, "sends": sends[n % 16]}} for n in range(3200)]
    cluster.run("submit", cluster.job_file("mail", senders + receivers), "--name=mail")
    is_full = "select count(*) from replicas where short_of = 'memory'"
    until(lambda: cluster.value(is_full), "the stores are full")
    time.sleep(20)
    assert cluster.value("select failed from jobs") == 0
    cluster.run("job", "cancel", "mail")


def test_long_lists_are_split_and_survive_failovers(unstarted):
    cluster, numbers = unstarted.start(workers=2, slots=500), range(100_000)
    writes = [{"path": f"/made/{n}", "bytes": n % 3} for n in numbers]
    renames = [{"from": f"/made/{n}", "to": f"/moved/{n}"} for n in numbers]
    sends = [{"to": "reader", "bytes": n % 600} for n in numbers]
    reads = [f"/moved/{n}" for n in numbers]
    file = cluster.job_file(
        "long",
        [
            {"id": "writer", "group": "a", "sim": {"writes": writes, "renames": renames, "sends": sends}},
            {"id": "reader", "group": "b", "messages": len(sends), "sim": {"reads": reads}},
        ],
    )
    run = cluster.spawn("run", file, "--name=long")
    for store in cluster.stores:
        time.sleep(0.7)
        store.kill()
        store.start()
        cluster.await_health()
    assert run.wait(120) == 0
    cluster.run("verify", file, "--name=long", "--allow-reruns", "--sample-files=50")


@pytest.mark.timeout(600)
def test_a_function_that_writes_without_end_gives_the_disks_back_and_fails_the_second_time(unstarted):
    cluster = unstarted.prepare(tuning=["--disk-reserve=200M"])
    with contextlib.ExitStack() as disks:
        for store in cluster.stores:
            disks.enter_context(store.small_disk(mib=600))
        job = cluster.start(workers=1).client().executor("endless")
        endless = runaway(lambda task, n: task.write(f"/endless/{n}", os.urandom(4 << 20)))
        assert "its files do not fit" in str(job.submit(endless).exception(400))
        assert cluster.value("select attempts from tasks") == 2
        cluster.run("--timeout=90", "fs", "put", "-", "/large", input="x" * (100 << 20))
