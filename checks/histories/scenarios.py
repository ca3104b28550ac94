"""What is done to one cluster. Each scenario has its own, so that one broken promise does not hide the others."""

import argparse
import contextlib
import glob
import json
import os
import random
import re
import ssl
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple
from urllib.request import Request, urlopen

import exports
import faults
import rules
import shapes
import teams
from backups import back_up_and_restore
from cluster import HTTP_PORT, ip, sh
from cramped import cramped
from duels import overtaken, rewritten, rings, task
from holders import holders, stripes
from members import change_members, haunt, join, remove
from pairs import pairs
from undoing import Heirlooms, forced, restored
from upgraded import upgraded
from wiretap import wiretap
from zones import ZONES, zones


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


def beside(play, *chores):
    """Each chore is repeated for as long as the play lasts."""

    def both(cluster, options, draw):
        over = threading.Event()

        def repeat(chore, seed):
            own = random.Random(seed)
            while not over.is_set():
                chore(cluster, options, own)

        with ThreadPoolExecutor(len(chores)) as pool:
            loops = [pool.submit(repeat, chore, draw.random()) for chore in chores]
            try:
                play(cluster, options, draw)
            finally:
                over.set()
        [it.result() for it in loops]

    return both


def dealt(*names):
    """As `mixed`, with the same stores throughout, for half as long, and with only these faults if any are named.

    On a volume, it ends with two power cuts.
    """

    def play(cluster, options, draw):
        changes = dict(fixed_members=True, seconds=options.seconds / 2, only=names or options.only)
        mixed(cluster, argparse.Namespace(**vars(options) | changes), draw)
        in_turn(*["power_cut"] * 2 * bool(cluster.volume))(cluster, options, draw)

    return play


def exported(harm, *chores):
    def play(cluster, options, draw):
        exports.open_outside(cluster)
        beside(harm, *[exports.exporter] * 4, *chores)(cluster, options, draw)

    return play


def small_files(cluster, options, draw):
    """Files that share the stores' files of blobs. Every other one is deleted, and the rest are read back much later."""
    time.sleep(draw.uniform(0, 20))
    name = f"small-{cluster.recorder.new_id()}"
    with open(path := f"{cluster.folder}/data/{name}.jsonl", "w") as file:
        for n in range(1500):
            writes = [dict(path=f"/{name}/{n}/{it}", bytes=draw.randrange(60_000)) for it in ("kept", "gone")]
            print(json.dumps(task(str(n), [], writes=writes)), file=file)
            print(json.dumps(task(f"{n}!", [str(n)], deletes=[writes[1]["path"]])), file=file)
    cluster.insist(f"run {path} --name {name} --rate 300")
    shared = glob.glob(f"{cluster.folder}/data/stores/*/blob_logs/shared/*")
    time.sleep(35)  # A busy store gives room back after 30 s.
    if shared:
        cluster.expect_exit("shared-blobs", f"--timeout 300 verify {path} --name {name} --allow-reruns", 0)
    cluster.run(f"--timeout 300 fs rm --recursive /{name}")


def evicted(cluster, options, draw):
    """The stores keep no saved row in memory. A finished night and old files must outlast what is done to their disks."""
    heirlooms, path = Heirlooms(cluster, "evicted"), f"{cluster.folder}/data/old.jsonl"
    sh(f"{cluster.binary} generate night --tasks 100000 --seed {options.seed * 1000 - 1} > {path}")
    cluster.expect_exit("evicted", f"run {path} --name old", 0)
    harms = ["power_cut", "damaged_disk"] * 2 + ["kill", "pause", "power_cut"]
    for names in (["empty_disk", "old_disk", "torn_disk"], draw.sample(harms, len(harms))):
        for name in names:
            faults.inflict(cluster, [name], draw, options.stretch)
        cluster.expect_exit("evicted", f"verify {path} --name old --allow-reruns", 0)
    heirlooms.look("after their rows were evicted")
    headers = {"Authorization": f"Bearer {cluster.must('dashboard --password').strip()}"}
    request = Request(f"https://{ip(cluster.stores[1].host)}:{HTTP_PORT}/metrics", headers=headers)
    metrics = urlopen(request, context=ssl._create_unverified_context()).read().decode()
    has_read = bool(re.search(r"^tablestack_page_reads_total\S* [1-9]", metrics, re.MULTILINE))
    cluster.expect("coverage", "whether any evicted page was read back", has_read, True)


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


def unharmed(cluster, options, draw):
    with faults.round_of(cluster, []):
        for rule in (rules.steady, rules.rights, rules.secrets, rules.buried):
            rule(cluster)
        with hushed(cluster):
            rules.ahead_of_a_crowd(cluster)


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
    on_volume: bool = False
    replicas: int = 3
    undoes: bool = False  # It takes history back, and so runs its nights itself.
    zones: str = ""  # A letter for each store.
    is_flat: bool = False


MILD = "night writes-go-on queries-go-on no-rerun"
EVICTING = "--dead-after 8 --evict-above 1M"
WORKER_FAULTS = ["kill_worker", "pause_worker", "cut_worker"]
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
            "late_restart",
            "greedy_query",
            "broken_worker",
        ),
        [3],
        "night reassign majority-serves excused-serves",
    ),
    "quiet": Scenario(quiet, [5], "reassign"),
    "bootstrap": Scenario(in_turn("old_majority", "early_majority", "bootstrap_majority"), [3], "minority"),
    "disks": Scenario(in_turn(*["power_cut"] * 5, *["damaged_disk"] * 3), [3], "night", on_volume=True),
    "rot": Scenario(in_turn(*["rot_and_rebuild"] * 3, *["rot_in_drain"] * 2), [4], "night"),
    "rebuild": Scenario(
        in_turn(*["cut_in_rebuild", "wipe_in_rebuild"] * 2, "full_in_rebuild"),
        [4],
        "room deleting",
        "--dead-after 8 --catch-up-rate 4M",
        on_volume=True,
    ),
    "five": Scenario(
        in_turn(
            *["old_majority_of_five"] * 3, "kill_all", "tangle", "late_restart", "power_cut", "power_cut"
        ),
        [5],
        "night minority excused-serves",
        "--dead-after 3000",
        on_volume=True,
        replicas=5,
    ),
    "slow": Scenario(
        in_turn("slow_link", "slow_worker", "hung_disk", "slow_client"),
        [3],
        "night writes-go-on transfer",
        "--dead-after 3000",
    ),
    "outage": Scenario(
        in_turn(*["two_down"] * 3, "map_down", "root_down"), [5], "night others-go-on", "--dead-after 3000"
    ),
    "full": Scenario(in_turn(*["full_disk"] * 3, "one_short"), [3], "room deleting", on_volume=True),
    "holders": Scenario(holders, [3], "night", on_volume=True),
    "stripes": Scenario(stripes, [3], "night", on_volume=True),
    "pairs": Scenario(pairs, [3], "night two-holders"),
    "zones": Scenario(
        zones,
        [len(ZONES)],
        "night zones members minority writes-go-on",
        "--dead-after 3000 --catch-up-rate 4M",
        zones=ZONES,
    ),
    "cut_off": Scenario(in_turn(*["isolate", "unplug"] * 3), [3], "night minority writes-go-on"),
    "teams": Scenario(
        beside(dealt(), teams.trespass, teams.ceilings, teams.steering),
        [3],
        "night teams ceilings pause",
        on_volume=True,
    ),
    "exports": Scenario(
        exported(dealt(*faults.ALL, *WORKER_FAULTS * 3)),
        [3],
        "night exports lineage",
        on_volume=True,
    ),
    "bucket": Scenario(
        exported(dealt("kill", "pause", "kill_all", *WORKER_FAULTS[:2] * 2), exports.bucket_down),
        [3],
        "night exports lineage",
        is_flat=True,
    ),
    "shapes": Scenario(
        beside(dealt(), shapes.by_names, shapes.programs, shapes.values), [3], "night shapes values"
    ),
    "cramped": Scenario(cramped, [3], "night cramped clone"),
    "duels": Scenario(beside(mixed, *[rings, overtaken, rewritten] * 3), [3], "night duels"),
    "backups": Scenario(beside(mixed, back_up_and_restore), [3], "night backup"),
    "holders_backups": Scenario(
        beside(holders, back_up_and_restore), [3], "night backup", EVICTING, on_volume=True
    ),
    "evicted": Scenario(evicted, [3], "night evicted", EVICTING, on_volume=True),
    "shared": Scenario(
        beside(
            in_turn(*["power_cut", "power_cut", "limp", "dead_link"] * 2, "power_cut"), *[small_files] * 3
        ),
        [3],
        "night shared-blobs",
        on_volume=True,
    ),
    "upgraded": Scenario(upgraded, [3], "night upgrade", on_volume=True),
    "retired": Scenario(retired, [3], "members"),
    "twins": Scenario(
        in_turn(*["frozen_twin", "unplugged_twin"] * 2), [3], "night minority", "--dead-after 3000"
    ),
    "restored": Scenario(restored, [3], "night restored", undoes=True),
    "forced": Scenario(forced, [3, 5], "night forced", undoes=True),
    "wiretap": Scenario(wiretap, [3], "night wiretap stranger"),
    "unharmed": Scenario(unharmed, [3], "steady rights secrets buried priority wide"),
    "giant": Scenario(in_turn("giant_task"), [3], "writes-go-on", "--dead-after 3000"),
    "absence": Scenario(
        absence, [3], f"{MILD} catch-up catch-up-first", "--dead-after 3000 --catch-up-rate 6M", 1
    ),
}
