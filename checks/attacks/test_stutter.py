"""Stores that are paused again and again, and the leadership that is to leave them."""

import contextlib
import json
import threading
import time

import pytest

from harness import storm, until

LONGEST_WRITE = 8


@contextlib.contextmanager
def stuttering(store, paused=0.5, awake=0.05):
    is_over = threading.Event()

    def stutter():
        while not is_over.is_set():
            with store.stalled():
                time.sleep(paused)
            is_over.wait(awake)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def await_leadership_transfer(cluster, leader):
    until(lambda: cluster.leader_of(1) is not leader, "the leadership has left", 20)


def whoever_leads_stutters(cluster, _choose):
    """In the end every store is shunned."""
    for _ in range(5):
        with stuttering(cluster.leader_of(1)):
            time.sleep(3)


def leader_is_killed_as_it_hands_over(cluster, choose):
    leader = cluster.leader_of(1)
    with stuttering(leader):
        time.sleep(choose([1.1, 1.4, 1.7]))
    leader.kill()
    leader.start()


def leader_stutters_below_the_threshold(cluster, _choose):
    for paused, awake in [(0.09, 0.01), (0.7, 0.4)]:
        with stuttering(cluster.leader_of(1), paused, awake):
            time.sleep(6)


def test_a_stutter_loses_no_write_and_reruns_no_task(cluster):
    files = cluster.client().files

    def write_and_read(turn):
        began = time.monotonic()
        files.pipe_file("/latest", b"%d" % turn)
        assert time.monotonic() - began < LONGEST_WRITE
        assert files.cat_file("/latest") == b"%d" % turn

    faults = [
        leader_stutters_below_the_threshold,
        whoever_leads_stutters,
        leader_is_killed_as_it_hands_over,
    ]
    storm(cluster, write_and_read, least=100, faults=faults, reruns=False)


@pytest.mark.parametrize("paused", [0.2, 0.5, 0.8])
def test_leadership_leaves_a_store_that_stutters_and_comes_back(cluster, paused):
    # It comes back to the map's first replica, which on a busy machine may have handed it on for a while.
    [preferred, *_] = json.loads(cluster.run("status", "--json", check=False).stdout)["partitions"][1][
        "replicas"
    ]
    leader = next(store for store in cluster.stores if store.name == preferred["node"])
    until(lambda: cluster.leader_of(1) is leader, "the preferred replica leads")
    with stuttering(leader, paused):
        await_leadership_transfer(cluster, leader)
    until(lambda: cluster.leader_of(1) is leader, "it leads again")


@pytest.mark.parametrize("follower", [0, 1])
def test_leadership_leaves_for_the_steady_follower_though_the_other_has_hiccups(cluster, follower):
    leader = cluster.leader_of(1)
    unsteady = [store for store in cluster.stores if store is not leader][follower]
    with stuttering(unsteady, paused=0.2, awake=3):
        time.sleep(0.5)
        with stuttering(leader, paused=0.8):
            await_leadership_transfer(cluster, leader)
