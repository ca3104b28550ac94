"""Named mailboxes."""

import contextlib
import itertools
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import tablestack

from harness import faults, storm

FULL = 1 << 20


def drain(mailbox):
    while (step := mailbox.peek(4096)).letters:
        yield from (letter.body for letter in step.letters)
        step.commit()


def test_a_killed_receive_loses_no_message(cluster):
    mailbox, printed, sent = cluster.client().mailbox("box"), set(), []

    def send(turn):
        mailbox.send(str(turn))
        sent.append(b"%d" % turn)

    def receive(turn):
        process = cluster.spawn("mail", "receive", "box", "--limit=3", stdout=subprocess.PIPE)
        time.sleep(random.uniform(0, random.choice([0.02, 0.2])))
        process.kill()
        printed.update(process.communicate()[0].split())

    storm(cluster, send, receive, least=50, faults=faults.OF_STORES)
    assert len(printed) >= 20 and printed | set(drain(mailbox)) == set(sent)


def test_of_two_steps_from_one_state_one_is_committed_also_across_a_removal(cluster):
    rivals = [cluster.client().mailbox("box") for _ in range(2)]

    def commit(step):
        with contextlib.suppress(tablestack.MailboxChanged):
            step.commit()
            return step.state

    def race(turn):
        rivals[0].send("a letter")
        *steps, late = [rivals[0].peek(), rivals[1].peek(), rivals[1].peek()]
        for rival, step in enumerate(steps):
            step.state = b"%d by %d" % (turn, rival)
        with ThreadPoolExecutor(2) as threads:
            committed = [state for state in threads.map(commit, steps) if state]
        assert committed == [rivals[0].peek().state]

        rivals[0].remove()
        rivals[0].send("to the new mailbox")
        with pytest.raises(tablestack.MailboxChanged):
            late.commit()
        rivals[0].remove()

    storm(cluster, race, least=50, faults=faults.OF_STORES)


def test_send_all_keeps_its_order_and_saves_the_earliest(cluster):
    """Each batch takes three calls, and has a mailbox of its own, since one without an answer may come late."""
    hasty, patient, batch = cluster.client(timeout=0.3), cluster.client(), [b"%d" % n for n in range(10_000)]
    outcomes = []

    def send(turn):
        try:
            hasty.mailbox(f"box{turn}").send_all(batch)
            outcomes.append([len(batch)])
        except tablestack.OutcomeUnknown:
            outcomes.append(range(len(batch) + 1))
        except tablestack.Unavailable:
            outcomes.append([0])
        time.sleep(0.2)

    storm(cluster, send, least=20, faults=[*faults.OF_STORES, faults.pause_majority])
    for turn, possible in enumerate(outcomes):
        saved = list(drain(patient.mailbox(f"box{turn}")))
        assert saved == batch[: len(saved)] and len(saved) in possible
    assert 10 <= outcomes.count([len(batch)]) < len(outcomes)


def test_a_full_mailbox_pushes_back_and_keeps_its_order_through_failovers(unstarted):
    cluster = unstarted.start(workers=0)
    mailbox = cluster.client().mailbox("box")
    mailbox.send_all(b"%d" % n for n in range(FULL))
    with pytest.raises(tablestack.Error, match="full"):
        cluster.client(timeout=2).mailbox("box").send("one too many")
    for store in cluster.stores:
        store.kill()
        store.start()
        cluster.await_health()
    assert all(body == b"%d" % n for n, body in itertools.zip_longest(range(FULL), drain(mailbox)))
    mailbox.send("there is room again")
