"""Holders of true credentials who send what no client would. A store that outgrows its machine fails a check."""

import contextlib
import socket
import struct
import time
import zlib

import pytest

from harness import until, wire
from harness.wire import numbers

NOT_YOURS = b"only the worker that holds a session may speak for it"


def test_no_worker_finishes_renews_or_overhears_for_another(unstarted):
    """The impostor has the same file as the worker, and knows all that an admin can read in SQL."""
    cluster = unstarted.start(workers=1, slots=1)
    tasks = [
        {"id": "sender", "sim": {"sends": [{"to": "held", "bytes": 2000}]}},
        {"id": "held", "messages": 1, "sim": {"sleep_ms": 3_600_000}},
    ]
    cluster.run("submit", cluster.job_file("job", tasks), "--name=job")
    held = "select state, worker, result from tasks where id = 'held'"
    busy = """select s.* from sys.sessions s join tasks t on t.partition_id = s.partition_id
        where s.busy = 1 and t.id = 'held' and t.state = 'running'"""
    [session] = until(lambda: cluster.rows(busy), "the task runs")
    partition, lease = session["partition_id"], session["next_lease_id"] - 1
    name = numbers(session["worker"], session["stay"])
    no_amounts = numbers(0, 0)
    renewal = name + numbers(0, session["lent"]) + no_amounts + numbers(0, 0, False, False, 0, 0)
    done = numbers(lease, 0, 0, 0, 0, 0, 1, 0) + bytes(32) + numbers(0)

    def lie():
        for key in numbers(0), numbers(session["worker"]):
            for ask in [
                wire.call(partition, wire.EXCHANGE, renewal + numbers(0), key),
                wire.call(partition, wire.EXCHANGE, renewal + numbers(1) + done, key),
                wire.read(partition, wire.READ_MAIL, name + key + numbers(lease, 0)),
                wire.read(partition, wire.READ_SECTION, name + key + numbers(lease, 0, 0)),
            ]:
                until(lambda ask=ask: is_refused(ask), "the leader says that the session is another's")

    def is_refused(ask):
        answers = [impostor.ask(store, ask) for store in cluster.stores]
        assert not any(map(wire.is_granted, answers)), answers
        return any(NOT_YOURS in answer for answer in answers)

    with wire.Dialer(cluster, cluster.folder / "worker.toml") as impostor:
        lie()
        assert cluster.value("select done from jobs") == 1
        cluster.workers[0].kill()
        cluster.add_worker("--slots=1")
        until(lambda: lie() or cluster.rows(held)[0]["worker"].startswith("worker-2/"), "the task has moved")
        assert cluster.rows(held)[0]["result"] is None


def test_what_any_role_can_fetch_has_no_message_in_the_clear(cluster):
    def blob_logs():
        return b"".join(it.read_bytes() for it in cluster.stores[0].data.glob("blob_logs/*/*"))

    cluster.run("mail", "send", "results", "a private letter. " * 500)
    until(lambda: len(blob_logs().replace(b"\0", b"")) > 8000, "the message is in a blob log")
    cluster.run("fs", "put", "-", "/file", input="a public file. " * 500)
    until(lambda: b"a public file" in blob_logs(), "so is the file")
    assert b"a private letter" not in blob_logs()


def fetches(dialer, store):
    """What was never written reads as zeros."""
    size = 60 << 20
    ask = wire.request(wire.fetch(1, 99, 0, size, zlib.crc32(bytes(size))))
    for line in [dialer.dial(store) for _ in range(200)]:
        line.sendall(ask)


def unread_answers(dialer, store):
    asks = [wire.read(1 + id % 4, wire.LIST_TASKS, numbers(1, 0, 0)) for id in range(64_000)]
    with contextlib.suppress(OSError):
        dialer.dial(store).sendall(b"".join(wire.request(ask, id) for id, ask in enumerate(asks)))


def unfinished_frames(dialer, store):
    size = (4 << 20) - 1024
    for _ in range(600):
        with contextlib.suppress(OSError):
            line = dialer.dial(store)
            line.settimeout(0.02)
            line.sendall(struct.pack("<II", size, 0) + bytes(size - 1))


def silent_strangers(dialer, store):
    host, own = wire.address_of(dialer.cluster, store)
    for port in [own, store.sql_port, int(store.http.rpartition(":")[2])] * 300:
        dialer.enter_context(socket.create_connection((host, port), 60))


@pytest.mark.parametrize("abuse", [fetches, unread_answers, unfinished_frames, silent_strangers])
def test_a_connection_costs_a_store_little(unstarted, abuse):
    cluster = unstarted.start(tuning=["--memory-limit=700M"], slots=256)
    tasks = [{"id": f"{n:05}/" + "x" * 150, "sim": {}} for n in range(8000)]
    cluster.run("run", cluster.job_file("listed", tasks), "--name=listed")
    store = cluster.leader_of(1)
    before = store.peak_mib
    with wire.Dialer(cluster, cluster.folder / "observer.toml") as observer:
        for ask in wire.fetch(1, 99, 0, 9, zlib.crc32(bytes(9))), wire.STATUS:
            assert wire.is_granted(observer.ask(store, ask))
        listing = wire.read(1, wire.LIST_TASKS, numbers(1, 0, 0))
        until(lambda: len(observer.ask(cluster.leader_of(1), listing)) > 100_000, "a page is large")
        abuse(observer, store)
        time.sleep(10)  # The attack's length.
        cluster.run("run", cluster.night("beside", 300))
        assert cluster.value("select count(*) from jobs") == 2
    print(f"its peak went from {before} to {store.peak_mib} MiB")
    # An observer's unfinished frames, unread answers and fetched bytes may come to 208 MiB.
    assert store.peak_mib < before + 2 * 208
