"""Records what real clients see while faults hit a busy cluster, and holds that to the promises of ../PROMISES.md."""

import argparse
import glob
import itertools
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import faults
import lies
import record
from cluster import Cluster
from judge import Judge
from promises import CHECKS, label
from scenarios import SCENARIOS

APART = "setpriv --pdeathsig KILL unshare --net --pid --mount-proc --fork --kill-child"
ALARMS = re.compile("panicked|differ from the leader")


def parse():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add(
        "--scenarios",
        nargs="+",
        default=list(SCENARIOS),
        choices=SCENARIOS,
        metavar="NAME",
        help="see scenarios.py",
    )
    add(
        "--stores", type=int, nargs="+", help="run each scenario with each of these sizes, instead of its own"
    )
    add("--side-by-side", type=int, default=1, help="clusters at a time")
    add("--binary", default="target/debug/tablestack")
    add("--next-build", metavar="FOLDER", help="upgraded: cargo's output for a later format")
    add("--dir", default=tempfile.gettempdir(), help="where to work; what fails is kept there")
    add("--rate", type=int, default=25_000, help="night tasks a second")
    add("--store-flags", default="--checkpoint-after 32M", help="for every store")
    add("--stretch", type=float, default=1, help="make faults last this many times as long")
    add("--seconds", type=int, default=240, help="mixed: how long faults are dealt")
    add(
        "--only",
        nargs="+",
        default=faults.ALL,
        choices=faults.ALL + faults.SPECIAL,
        metavar="FAULT",
        help="mixed: its deck",
    )
    add("--overlap", type=int, default=3, help="mixed: the most faults in a round")
    add("--fixed-members", action="store_true", help="mixed: no store joins or leaves")
    add(
        "--ballast",
        type=int,
        default=540,
        help="absence: MiB of live files; an 18th of that is written each second",
    )
    add(
        "--allow",
        nargs="+",
        default=[],
        choices=CHECKS,
        metavar="CHECK",
        help="report these, but do not fail by them",
    )
    add("--keep", action="store_true", help="keep the records and logs of what passes")
    add("--lies", action="store_true", help="also show that each check can fail")
    add("--judge", nargs="+", metavar="FOLDER", help="only judge kept records again")
    add("--inside", nargs=3, help=argparse.SUPPRESS)
    return parser.parse_args()


def nights(cluster, options, over):
    """One night after another. Each is verified and removed while the next runs."""
    tasks, room, finishing = options.rate * 16, threading.Semaphore(3), []

    def generate(seed):
        with open(path := f"{cluster.folder}/data/night-{seed}.jsonl", "w") as file:
            subprocess.run(
                [cluster.binary, *f"generate night --tasks {tasks} --seed {seed}".split()],
                stdout=file,
                check=True,
            )
        return path

    def finish(id, path, name):
        try:
            if cluster.insist(f"job wait {name}"):
                [[reruns]] = cluster.rows(
                    f"select count(*) from tasks where job = '{name}' and attempts > 1", 300
                )
                cluster.recorder.end(id, reruns=int(reruns))
                cluster.insist(f"verify {path} --name {name} --allow-reruns --sample-files 50")
                # Not judged, since a repeat of one whose answer was lost finds nothing.
                for command in (f"job rm {name}", f"fs rm --recursive /{name}"):
                    cluster.run(f"{command} --timeout 300")
        finally:
            os.remove(path)
            room.release()

    with ThreadPoolExecutor() as pool:
        coming = pool.submit(generate, options.seed * 1000)
        for seed in itertools.count(options.seed * 1000):
            if not room.acquire() or over.is_set():
                break
            path, coming = coming.result(), pool.submit(generate, seed + 1)
            id = cluster.recorder.begin("night", tasks=tasks)
            if not cluster.insist(f"submit {path} --name night-{seed} --rate {options.rate} --timeout 10"):
                break
            finishing.append(pool.submit(finish, id, path, f"night-{seed}"))
    [it.result() for it in finishing]


def trial(options, folder, name, stores):
    """Runs in namespaces of its own, whose end takes every process and link with it."""
    scenario, recorder, over = SCENARIOS[name], record.Recorder(folder, "hub"), threading.Event()
    recorder.note("scenario", name=name, exercises=scenario.exercises.split())
    cluster = Cluster(
        folder,
        options.binary,
        stores,
        recorder,
        options.seed,
        f"{options.store_flags} {scenario.flags}",
        scenario,
    )
    with open(f"{folder}/plan.json", "w") as file:
        json.dump(dict(binary=options.binary, url=cluster.must("sql --url").strip()), file)
    cluster.play("prepare")
    cluster.start_clients()
    time.sleep(4)
    has_nights = "night" in scenario.exercises and not scenario.undoes
    night = has_nights and ThreadPoolExecutor().submit(nights, cluster, options, over)
    time.sleep(4)
    scenario.play(cluster, options, random.Random(f"{options.seed} {name} {stores}"))
    over.set()
    [it.revive() for it in cluster.clients()]
    recorder.note("calm")
    time.sleep(8)
    if night:
        night.result()
    cluster.stop_clients(cluster.clients())
    cluster.play("finish")
    for node in cluster.stores + cluster.holders + cluster.workers + cluster.mounts:
        node.kill()  # It notes those that had ended.
    recorder.note("finished")


def read_logs(folder):
    recorder = record.Recorder(folder, "logs")
    for path in glob.glob(f"{folder}/logs/*.log"):
        lines = open(path, errors="replace").readlines()
        recorder.note("deltas", count=sum("packed a delta" in line and "true" in line for line in lines))
        [recorder.note("alarm", log=path, line=line) for line in lines if ALARMS.search(line)]


def run_apart(options, home, name, stores):
    folder = f"{home}/{name}-{stores}"
    [os.makedirs(f"{folder}/{part}") for part in ("record", "logs", "data")]
    argv = [*APART.split(), sys.executable, __file__, *sys.argv[1:], "--inside", folder, name, str(stores)]
    try:
        subprocess.run(argv, timeout=options.seconds + 900 * max(options.stretch, 1))
    except subprocess.TimeoutExpired:
        print(f"{folder}: the trial did not end")
    shutil.rmtree(f"{folder}/data", ignore_errors=True)
    read_logs(folder)
    return folder


def verdict(options, folders):
    """Prints each record's verdict as it comes, and then one for all. Returns whether they pass."""
    judged, broken, totals, sizes, untold = (
        Counter(),
        defaultdict(list),
        Counter(),
        {},
        lies.LIES * options.lies,
    )
    known = defaultdict(list)
    for folder in folders:
        print(f"== {folder}")
        judge = Judge(record.read(folder))
        judge.report()
        judged, totals = judged + judge.judged, totals + judge.totals()
        for check, count in Counter(check for check, _ in judge.complaints).items():
            broken[check].append(f"{os.path.basename(folder)} ({count})")
        for (check, issue), count in Counter(it[:2] for it in judge.expected).items():
            known[check].append(f"{os.path.basename(folder)} ({count}, by {issue})")
        sizes[folder] = len(judge.ops)
        sys.stdout.flush()
    for folder in sorted(sizes, key=sizes.get):  # A short record is soonest judged again.
        untold = untold and lies.not_caught(untold, Judge(record.read(folder)))
    print("== in all:", ", ".join(f"{count:,} {what}" for what, count in totals.items()))
    for check, (_, demand) in CHECKS.items():
        if check in broken:
            print(
                f"{'allowed' if check in options.allow else 'BROKEN':9} {label(check)} in {', '.join(broken[check])}: {demand}"
            )
        elif check in known:
            print(f"{'known':9} {label(check)} in {', '.join(known[check])}: {demand}")
        else:
            print(
                f"{'held' if judged[check] else 'unchecked':9} {label(check)}, {judged[check]:,} times: {demand}"
            )
    for check, story, _ in untold:
        print(f"MISSED    by {label(check)}: {story}")
    return not untold and broken.keys() <= set(options.allow)


def main():
    options, began = parse(), time.monotonic()
    options.binary = os.path.abspath(options.binary)
    if options.judge:
        return verdict(options, options.judge)
    if options.inside:
        try:
            trial(options, *options.inside[:2], int(options.inside[2]))
        except Exception:
            traceback.print_exc()
        os._exit(0)  # The judge misses its `finished`.
    home = tempfile.mkdtemp(prefix=f"promises-{options.seed}-", dir=os.path.abspath(options.dir))
    trials = [
        (name, stores) for name in options.scenarios for stores in options.stores or SCENARIOS[name].stores
    ]
    print(f"seed {options.seed}, {len(trials)} clusters, in {home}", flush=True)
    with ThreadPoolExecutor(options.side_by_side) as pool:
        passed = verdict(options, pool.map(lambda it: run_apart(options, home, *it), trials))
    if passed and not options.keep:
        shutil.rmtree(home)
    print(
        "passed" if passed else f"FAILED; see {home}",
        f"({time.monotonic() - began:.0f} s, load average {os.getloadavg()[2]:.0f})",
    )
    return passed


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
