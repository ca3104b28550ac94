import concurrent.futures
import shutil
import subprocess

import pytest
from helpers import kill, until

import tablestack
from tablestack.local import find_program


def test_a_step_is_all_or_nothing(cluster, name):
    mailbox, out = cluster.mailbox(name), cluster.mailbox(f"{name}/out")
    mailbox.send_all([b"a", "b", bytes(60_000)], sender="me")
    with pytest.raises(KeyError), mailbox.receive() as step:
        step.state = b"lost"
        step.send(out.name, b"lost")
        raise KeyError
    stale = mailbox.receive()
    with mailbox.receive() as step:
        assert [letter.body for letter in step.letters] == [b"a", b"b", bytes(60_000)]
        step.state, step.consume = b"kept", 2
        step.send(out.name, b"kept")
    with pytest.raises(tablestack.MailboxChanged):
        stale.commit()
    assert (mailbox.peek().state, mailbox.peek().waiting) == (b"kept", 1)
    assert out.receive().letters == [(name, 0, b"kept")]


def test_limits_and_timeouts(cluster, name):
    mailbox = cluster.mailbox(name)
    with pytest.raises(TimeoutError):
        mailbox.receive(timeout=0.05)
    with pytest.raises(ValueError, match="at most 65536"):
        mailbox.send(bytes(65_537))
    with pytest.raises(TypeError, match="list of messages"):
        mailbox.send_all("hello")
    mailbox.send(b"")
    assert mailbox.receive(timeout=0).waiting == 1
    mailbox.remove()
    assert mailbox.peek().waiting == 0


def test_rival_receivers_count_each_message_once(cluster, executor, name):
    def add(step):
        step.state = b"%d" % (int(step.state or 0) + sum(int(letter.body) for letter in step.letters))

    def serve(_):
        return cluster.mailbox(name).serve(add, until=lambda state: int(state or 0) >= 125_250, limit=25)

    executor.map(lambda number: tablestack.current_task().send(name, str(number)), range(1, 501))
    with concurrent.futures.ThreadPoolExecutor(3) as threads:
        assert list(threads.map(serve, range(3))) == [b"125250"] * 3
    assert cluster.mailbox(name).peek().waiting == 0


def test_a_message_whose_body_is_lost_is_reported_and_holds_up_no_other(tmp_path):
    def run(*arguments):
        return subprocess.run([find_program(), *arguments], capture_output=True)

    run("up", f"--dir={tmp_path}", "--stores=2", "--replicas=1", "--workers=0", "--partitions=4")
    with tablestack.LocalCluster(tmp_path, stores=2, workers=0) as cluster:
        # A long body stays on its sender's partition, and some of these will outlive that.
        names = [f"out{number}" for number in range(32)]
        for name in names:
            with cluster.mailbox(f"to {name}").peek() as step:
                step.send(name, bytes(2000))
            cluster.mailbox(name).receive()
        kill(cluster, "store-2")
        shutil.rmtree(tmp_path / "store-2")
        run("up", f"--dir={tmp_path}", "--timeout=1")
        abandon = ["node", "abandon", "--accept-data-loss", f"--cluster={cluster.access_file}"]
        folders = [f"--data={tmp_path / store}" for store in ("store-1", "store-2")]
        until(lambda: run(*abandon, *folders).returncode == 0)

        reported = 0
        for name in names:
            cluster.mailbox(name).send("later")
            waiting = cluster.mailbox(name).peek(0).waiting
            try:
                letters = cluster.mailbox(name).receive().letters
            except tablestack.MessagesLost as error:
                assert f"from to {name}" in str(error)
                reported, waiting = reported + 1, waiting - 1
                letters = cluster.mailbox(name).receive().letters
            assert (len(letters), letters[-1].body) == (waiting, b"later")
        assert reported


def test_a_buffer_that_is_used_again_sends_what_it_held_each_time(cluster, name):
    def refilled():
        buffer = bytearray(1)
        for buffer[0] in b"ab":
            yield buffer

    cluster.mailbox(name).send_all(refilled())
    with cluster.mailbox(name).receive() as step:
        assert [letter.body for letter in step.letters] == [b"a", b"b"]
        for body in refilled():
            step.send(f"{name}-next", body)
    with cluster.mailbox(f"{name}-next").receive(1) as step:
        assert step.letters[0].body == b"a"
