"""The runbook: restarts, outages, backups and drains."""

import contextlib
import os
import random
import re
import signal
import ssl
import time
import urllib.request
import zlib

import pytest

from harness import TABLESTACK, UNAVAILABLE, faults, storm, until, wire

INPUTS = [f"/inputs-{n}/first" for n in range(8)]


def put_and_get(cluster):
    def put_and_get(turn):
        cluster.run("fs", "put", "-", f"/written/{turn}", input=str(turn))
        assert cluster.run("fs", "get", f"/written/{turn // 2}", "-").stdout == str(turn // 2)

    return put_and_get


def test_no_call_fails_and_no_task_is_rerun_in_a_rolling_restart(cluster):
    client = cluster.client()

    def mail(turn):
        client.mailbox("box").send(str(turn))
        with client.mailbox("box").receive() as step:
            assert [letter.body for letter in step.letters] == [b"%d" % turn]

    def function(turn):
        with client.executor() as executor:
            assert executor.submit(abs, -turn).result() == turn

    def query(turn):
        cluster.run("sql", "select count(*) from tasks")

    def through_the_mount(turn):
        (mount / "note").write_text(str(turn))
        assert (mount / "note").read_text() == str(turn)

    with cluster.mounted("mount") as mount:
        clients = put_and_get(cluster), mail, function, query, through_the_mount
        storm(cluster, *clients, least=10, faults=[faults.rolling_restart] * 3, reruns=False)


@pytest.fixture
def outage(unstarted):
    """Two stores of six are dead: the majority of some partitions, but not of the map's or the root's."""
    cluster = unstarted.start(6, partitions=6)
    for path in INPUTS:
        cluster.run("fs", "put", "-", path, input="sealed")
    makers = cluster.rows("select path, inode >> 48 as home from directories where path like '/inputs-%'")
    cluster.homes = {f"{it['path']}/first": it["home"] for it in makers}
    readers = [{"id": f"t{n}", "group": f"g{n}", "sim": {"reads": INPUTS}} for n in range(60)]
    cluster.run("run", cluster.job_file("readers", readers))
    for store in cluster.stores[4:]:
        store.kill()
    silent = "select count(*) from nodes where role = 'store' and condition = 'silent'"
    until(lambda: cluster.value(silent) == 2, "the map calls both silent")
    return cluster


def test_status_and_the_tables_of_stores_answer_without_a_majority(outage):
    for more_dead in [[], outage.stores[:2]]:
        for store in more_dead:
            store.kill()
        status = outage.run("status", check=False)
        assert status.returncode == UNAVAILABLE and "no leader" in status.stderr
        down = outage.value("select count(*) from nodes where role = 'store' and state = 'down'")
        assert down == 2 + len(more_dead)
        assert outage.value("select count(*) from partitions where leader is null") > 0
        assert outage.value("select count(*) from replicas") == 3 * 7


def test_new_work_keeps_off_a_partition_without_a_majority(outage):
    night = outage.job_file("new", [{"id": f"t{n}", "group": f"g{n}", "sim": {}} for n in range(500)])
    outage.run("run", night, "--name=new")
    outage.run("verify", night, "--name=new", "--allow-reruns")
    (outage.folder / "large").write_bytes(random.randbytes(20 << 20))
    outage.run("fs", "put", outage.folder / "large", "/large")
    # That a file can be read says nothing of its directory's home, since a copy of its name may answer.
    down = outage.rows("""select partition_id from replicas where node in ('store-5', 'store-6')
        group by 1 having count(*) = 2""")
    reachable = [path for path, home in outage.homes.items() if {"partition_id": home} not in down]
    assert len(reachable) >= 2
    for path in reachable:
        outage.run("fs", "stat", path)
        outage.run("fs", "put", "-", f"{path}-neighbour", input="a new name beside an input")


@pytest.mark.parametrize("workers", ["stopped", "running"])
def test_a_backup_from_the_middle_of_a_job_can_be_restored(cluster, workers):
    def done():
        return cluster.value("select done from jobs")

    def with_all_stores_stopped(action):
        for store in cluster.stores:
            store.stop()
        outcome = [action(store) for store in cluster.stores]
        for store in cluster.stores:
            store.start()
        cluster.await_health()
        return dict(zip(cluster.stores, outcome))

    night = cluster.night("night", 6000)
    cluster.run("submit", night, "--name=night")
    until(lambda: done() > 500, "the job is under way")
    backup = with_all_stores_stopped(lambda store: store.copy_disk())
    at_backup = done()
    cluster.run("fs", "put", "-", "/later", input="is undone")
    until(lambda: done() > at_backup + 500, "the job has gone on")

    restarted = cluster.workers if workers == "stopped" else []
    for worker in restarted:
        worker.kill()
    with_all_stores_stopped(lambda store: store.replace_disk(backup[store]))
    for worker in restarted:
        worker.start()
    assert "later" not in cluster.run("fs", "ls", "/").stdout
    cluster.run("job", "wait", "night")
    cluster.run("verify", night, "--name=night", "--allow-reruns")


def test_a_drained_worker_takes_no_more_tasks(cluster):
    def drain(turn):
        node = cluster.add_worker("--slots=4")
        active = f"select worker from workers where node = '{node.name}' and state = 'active'"
        [row] = until(lambda: cluster.rows(active), "the worker has come")
        time.sleep(0.5)
        node.may_end = True
        cluster.rows(f"call drain_worker('{row['worker']}'); select 1")
        drained[row["worker"]] = cluster.value(given.format(row["worker"]))

    drained, given = {}, "select count(*) from tasks where worker = '{}'"
    storm(cluster, drain, least=5, faults=faults.FAILOVERS * 2)
    assert sum(drained.values()) > 0
    assert all(cluster.value(given.format(worker)) <= tasks for worker, tasks in drained.items())


def test_metrics_count_each_task_once(cluster):
    storm(cluster, least=0, faults=faults.OF_STORES)
    password = cluster.run("dashboard", "--password").stdout.strip()

    def counted():
        headers = {"Authorization": f"Bearer {password}"}
        requests = [
            urllib.request.Request(f"http://{it.http}/metrics", headers=headers) for it in cluster.members
        ]
        text = "".join(urllib.request.urlopen(request).read().decode() for request in requests)
        return sum(map(float, re.findall(r"^tablestack_tasks_done_total\S* (\S+)", text, re.MULTILINE)))

    done = cluster.value("select count(*) from tasks where state = 'done'")
    assert done >= 1000
    until(lambda: counted() == done, f"the metrics count {done} tasks")


def test_five_replicas_bear_two_failures_and_refuse_at_three(unstarted):
    cluster = unstarted.start(5, replicas=5)

    def lose_two_disks(cluster, choose):
        first = choose(range(4))
        for store in cluster.stores[first : first + 2]:
            store.kill()
            store.replace_disk()
        cluster.run("fs", "put", "--force", "-", "/with-three", input="saved")
        for store in cluster.stores[first : first + 2]:
            store.start()

    def pause_three(cluster, choose):
        one, two, three = cluster.stores[choose(range(3)) :][:3]
        with one.paused(), two.paused(), three.paused():
            for call in [("put", "-", "/with-two"), ("ls", "/")]:
                assert cluster.run("--timeout=2", "fs", *call, check=False).returncode == UNAVAILABLE

    storm(cluster, put_and_get(cluster), least=20, faults=[lose_two_disks, lose_two_disks, pause_three])


def test_another_format_is_refused_and_a_second_bootstrap_begins_nothing(cluster):
    cluster.run("fs", "put", "-", "/saved", input="saved")
    store, format = cluster.stores[0], wire.current_format(cluster)
    for other in format - 2, format + 1:
        with wire.Dialer(cluster, cluster.access, other) as dialer, pytest.raises(ssl.SSLError):
            dialer.ask(store, wire.STATUS)
    # A store still speaks the format before its own, if only to refuse it.
    with (
        wire.Dialer(cluster, cluster.access, format - 1) as dialer,
        pytest.raises(AssertionError, match="not let it in"),
    ):
        dialer.ask(store, wire.STATUS)
    with wire.Dialer(cluster, cluster.access) as dialer:
        assert wire.is_granted(dialer.ask(store, wire.STATUS))

    def contents():
        return {path: path.read_bytes() for path in store.data.rglob("*") if path.is_file()}

    store.kill()
    identity = store.data / "identity"
    value = identity.read_bytes()[5:]
    for other in 6, format + 1:
        marked = bytes([other]) + value
        identity.write_bytes(zlib.crc32(marked).to_bytes(4, "little") + marked)
        before = contents()
        assert f"is in format {other}" in cluster.run(*store.arguments, check=False).stderr
        assert contents() == before

    def set_up_as_on_the_first_day(store):
        store.kill()
        store.replace_disk()
        (store.data / "lost+found").mkdir(parents=True)
        for receipt in cluster.folder.glob("*.bootstrapped"):
            receipt.unlink()
        cluster.run(*store.arguments, "--bootstrap")
        store.start()

    set_up_as_on_the_first_day(store)
    cluster.await_health()
    assert cluster.run("fs", "get", "/saved", "-").stdout == "saved"
    with cluster.stores[2].paused():
        for store in cluster.stores[:2]:
            set_up_as_on_the_first_day(store)
        for command in ["fs", "ls", "/"], ["fs", "mkdir", "/new"]:
            assert cluster.run("--timeout=8", *command, check=False).returncode == UNAVAILABLE


def test_what_waits_for_a_partition_that_is_down_holds_no_slot_and_no_name(outage):
    """A command that has given up is dropped within about 10 s. A task's commit never is."""
    down = outage.rows("""select partition_id from replicas where node in ('store-5', 'store-6')
        group by 1 having count(*) = 2""")
    [away, *_] = [path for path, home in outage.homes.items() if {"partition_id": home} in down]
    [near, *_] = [path for path, home in outage.homes.items() if {"partition_id": home} not in down]
    writers = [{"id": f"t{n}", "sim": {"writes": [{"path": f"{away}-{n}", "bytes": 9}]}} for n in range(200)]
    stuck = outage.job_file("stuck", writers)
    outage.run("submit", stuck, "--name=stuck")
    outage.run("exec", "--array=1-100", "--", "true", patience=60)

    outage.run("fs", "put", "-", f"{near}-mine", input="mine")
    move = outage.spawn("--timeout=3", "fs", "mv", f"{near}-mine", f"{away}-moved")
    while move.poll() is None:
        assert outage.run("--timeout=8", "fs", "get", f"{near}-mine", "-").stdout == "mine"
    assert move.returncode == UNAVAILABLE
    time.sleep(15)
    for store in outage.stores[4:]:
        store.start()
    outage.await_health()
    outage.run("job", "wait", "stuck")
    outage.run("verify", stuck, "--name=stuck", "--allow-reruns")
    assert outage.run("fs", "get", f"{near}-mine", "-").stdout == "mine"


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_commands_give_up_after_their_timeout(unstarted, how):
    """The job has tasks on partitions that lose their majority, so they cannot hear of its cancellation."""
    cluster = unstarted.start(6, partitions=6, workers=0)
    tasks = [{"id": f"t{n}", "group": f"g{n}", "sim": {}} for n in range(200)]
    cluster.run("submit", cluster.job_file("doomed", tasks), "--name=doomed")

    def gives_up(*command):
        began = time.monotonic()
        assert cluster.run("--timeout=3", *command, check=False, patience=20).returncode == UNAVAILABLE
        assert time.monotonic() - began >= 3

    with contextlib.ExitStack() as pauses:

        def harm(stores):
            for store in stores:
                store.kill() if how == signal.SIGKILL else pauses.enter_context(store.paused())

        harm(cluster.stores[4:])
        gives_up("job", "cancel", "doomed")
        assert "cancelled" in cluster.run("job", "list").stdout
        gives_up("job", "wait", "doomed")
        harm(cluster.stores[1:4])
        for command in "fs put - /f", "fs get /f -", "fs ls /", "mail send box x", "job wait doomed":
            gives_up(*command.split())


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_jobs_files_and_mail_outlast_an_upgrade(unstarted, how):
    """`TABLESTACK_BEFORE` names the binary of the release before. Without it, that is this build."""
    cluster, content = unstarted, random.randbytes(3 << 20).hex()
    cluster.program = os.environ.get("TABLESTACK_BEFORE", TABLESTACK)
    night = cluster.start().night("night", 6000)
    cluster.run("fs", "put", "-", "/saved", input=content)
    for n in range(20):
        cluster.run("mail", "send", "box", n)
    assert cluster.run("mail", "receive", "box").stdout.split() == ["0"]
    gate = f"until [ -e {cluster.folder}/upgraded ]; do sleep 0.1; done; echo {{}} > out"
    cluster.run(
        "exec", "--no-wait", "--name=long", "--array=1-4", "--output=out=/out/{}", "--", "sh", "-c", gate
    )
    cluster.run("submit", night, "--name=night")
    until(lambda: cluster.value("select done from jobs where job = 'night'") > 500, "the job is under way")

    for node in cluster.workers + cluster.stores:
        node.kill(how if node in cluster.stores else signal.SIGKILL)
    cluster.program = TABLESTACK
    (cluster.folder / "upgraded").touch()
    for node in cluster.stores + cluster.workers:
        node.start()
    cluster.await_health()
    storm(cluster, put_and_get(cluster), least=10, faults=[faults.empty_disk, faults.crash_store])
    for job in "night", "long":
        cluster.run("job", "wait", job)
    cluster.run("verify", night, "--name=night", "--allow-reruns")
    assert cluster.run("fs", "get", "/saved", "-").stdout == content
    assert [cluster.run("fs", "get", f"/out/{n}", "-").stdout for n in "1234"] == [f"{n}\n" for n in "1234"]
    assert cluster.run("mail", "receive", "box", "--limit=99").stdout.split() == list(map(str, range(1, 20)))
