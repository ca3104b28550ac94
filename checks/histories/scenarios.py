"""What is done to one cluster. Each scenario has its own, so that one broken promise does not hide the others."""

import contextlib
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import faults
from cluster import sh


def await_answer(cluster, store):
    """Until then a store may not know its name, and with such a folder it rightly joins as a new one."""
    query, deadline = (
        f"select node from nodes where node = '{store.name}' and role = 'store' and state = 'up'",
        time.monotonic() + 300,
    )
    while not (answers := cluster.rows(query, 300)) and time.monotonic() < deadline:
        time.sleep(0.1)
    return bool(answers)


def join(cluster):
    newcomer = cluster.new_store()
    with newcomer.lock:  # Until it has its name.
        newcomer.client = cluster.new_client(newcomer.host)
        newcomer.start()
        id = cluster.recorder.begin("command", command="node join")
        cluster.recorder.end(id, "ok" if await_answer(cluster, newcomer) else "error")
        cluster.copy_early(newcomer)
    newcomer.client.start()


def remove(cluster, leaver):
    with leaver.lock:
        if leaver.child:
            await_answer(cluster, leaver)
        child, leaver.child = leaver.child, None  # It ends by itself.
        cluster.insist(f"node remove {leaver.name}")
        if child:
            child.kill(), child.wait()
        leaver.client.kill()
        cluster.stores.remove(leaver)
        cluster.list_stores()


def haunt(cluster, ghosts, seconds):
    """Removed stores boot again, and may end at once. In the second half, new clients find them in their access files."""
    id = cluster.recorder.begin("fault", name="ghosts", harmed=[], solo=False)
    children = [ghost.start().child for ghost in ghosts]
    for ghost in ghosts:
        ghost.child = None  # A fault that had drawn it leaves it alone.
    time.sleep(seconds / 2)
    cluster.ghosts = ghosts
    cluster.list_stores()
    time.sleep(seconds / 2)
    cluster.ghosts = []
    cluster.list_stores()
    [(child.kill(), child.wait()) for child in children]
    cluster.recorder.end(id)


def change_members(cluster, draw, goes_on):
    """A store joins. Then any store is drained and removed, and boots again from one of its folders."""
    while time.sleep(draw.uniform(5, 20)) or goes_on():
        join(cluster)
        if draw.random() < 0.6:
            cluster.insist("node settle")
        time.sleep(draw.uniform(0, 10))
        leaver = draw.choice(cluster.stores)
        if not goes_on() or not cluster.insist(f"node drain {leaver.name}"):
            return
        remove(cluster, leaver)
        with leaver.lock:
            # With an empty folder, one that had joined would rightly join as a new store.
            leaver.put_back(
                draw.choice(
                    [it for it in leaver.copies() if it != "old"] + [None] * ("--node" in leaver.argv)
                )
            )
        haunt(cluster, [leaver], 6)
        sh(f"rm -rf {leaver.data}")


def mixed(cluster, options, draw):
    """Rounds of one to three overlapping faults, dealt from a deck of them all, while stores join and leave."""
    end, deck = time.monotonic() + options.seconds, []
    goes_on = lambda: time.monotonic() < end
    members = None
    if not options.fixed_members:
        members = ThreadPoolExecutor().submit(change_members, cluster, random.Random(draw.random()), goes_on)
    while goes_on():
        time.sleep(draw.uniform(1, 4))
        chosen, count = [], draw.choice([1, 2, 2, 3])
        while len(chosen) < min(count, options.overlap):
            deck = deck or draw.sample(options.only, len(options.only))
            if {deck[-1]} - set(faults.STORE + faults.OTHER) and set(chosen) - set(
                faults.STORE + faults.OTHER
            ):
                break
            chosen.append(deck.pop())
        faults.inflict(cluster, chosen, draw, options.stretch)
    if members:
        members.result()


def in_turn(*names):
    def play(cluster, options, draw):
        for name in names:
            faults.inflict(cluster, [name], draw, options.stretch, solo=True)
            time.sleep(3)

    return play


@contextlib.contextmanager
def hushed(cluster, but=""):
    """The clients' loops rest, but for that one."""
    with open(path := f"{cluster.folder}/hush", "w") as file:
        file.write(but)
    yield
    os.remove(path)


def quiet(cluster, options, draw):
    """With no load, news of a snapshot spreads slowest, and nothing shows a store that it is slow."""
    with hushed(cluster, but="author"):
        time.sleep(25)
    with hushed(cluster):
        time.sleep(3)
        in_turn("limp_and_kill_worker")(cluster, options, draw)


def retired(cluster, options, draw):
    """All initial stores are replaced, the first while it is dead. They boot again: intact, from an old copy, and empty."""
    initial = list(cluster.stores)
    with faults.round_of(cluster, ["ghosts"]):
        faults.Fault(cluster, "back_up", initial[1], 0).back_up(initial[1])
        initial[0].kill()
        for store in initial:
            join(cluster)
            remove(cluster, store)
        for store in initial[1:]:
            store.put_back("old" if store is initial[1] else None)
        time.sleep(3)
        haunt(cluster, initial, 20)


def absence(cluster, options, draw):
    """A store stays away until the logs have left it behind. Files are written faster than it may be sent a copy."""
    with open(blob := f"{cluster.folder}/data/blob", "wb") as file:
        file.write(draw.randbytes(30 << 20))
    for n in range(options.ballast // 30):
        assert cluster.insist(f"fs put --force {blob} /ballast/{n}")
    over = threading.Event()

    def churn(due=0):
        while not over.wait(max(due - time.monotonic(), 0)):
            due = time.monotonic() + 30 * 18 / options.ballast
            cluster.insist(f"fs put --force {blob} /churn")

    churning = ThreadPoolExecutor().submit(churn)
    in_turn("long_absence")(cluster, options, draw)
    over.set()
    churning.result()


class Scenario(NamedTuple):
    play: Callable
    stores: list  # One cluster of each size, unless --stores says otherwise.
    exercises: str  # Of promises.OCCASIONAL, the checks that must have something to judge.
    flags: str = "--dead-after 8"
    bulk_partitions: int = 3
    on_volume: bool = False


MILD = "night writes-go-on queries-go-on no-rerun"
SCENARIOS = {
    "mixed": Scenario(mixed, [3, 5], "night"),
    "mild": Scenario(
        in_turn("dead_link", "starve", "limp", "kill", "pause", "isolate", "rolling_restart"),
        [3, 5],
        f"{MILD} minority",
        "--dead-after 3000",
    ),
    "aimed": Scenario(
        in_turn(
            "kill_worker",
            "cut_then_pause",
            "limp_and_kill_worker",
            "second_restart",
            "one_stays_away",
            "greedy_query",
            "broken_worker",
        ),
        [3],
        "night reassign majority-serves",
    ),
    "quiet": Scenario(quiet, [5], "reassign"),
    "bootstrap": Scenario(in_turn("old_majority", "early_majority", "bootstrap_majority"), [3], "minority"),
    "disks": Scenario(in_turn(*["power_cut"] * 5, *["damaged_disk"] * 3), [3], "night", on_volume=True),
    "rot": Scenario(in_turn(*["rot_and_rebuild"] * 3), [4], "night"),
    "slow": Scenario(
        in_turn("slow_link", "slow_worker", "hung_disk"), [3], "night writes-go-on", "--dead-after 3000"
    ),
    "outage": Scenario(in_turn(*["two_down"] * 3), [5], "night", "--dead-after 3000"),
    "full": Scenario(in_turn(*["full_disk"] * 3), [3], "room", on_volume=True),
    "retired": Scenario(retired, [3], "members"),
    "absence": Scenario(
        absence, [3], f"{MILD} catch-up catch-up-first", "--dead-after 3000 --catch-up-rate 6M", 1
    ),
}
