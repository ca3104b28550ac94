"""The two scenarios that take history back: a restore, and an unsafe recovery.

Each notes the time that is `undone`. The judge leaves out the calls of that time, and holds the rest to every promise.
"""

import contextlib
import filecmp
import signal
import time

import faults
from cluster import sh
from members import haunt, join
from record import now


class Heirlooms:
    """Files of all sizes, in directories of their own, which nobody touches."""

    def __init__(self, cluster, check):
        self.cluster, self.check, self.local = cluster, check, f"{cluster.folder}/data/heirloom"
        self.sizes = [10, 5000, 90_000, 2_300_000] * 4
        for n, size in enumerate(self.sizes):
            sh(f"head -c {size} /dev/urandom > {self.local}{n}")
            cluster.insist(f"fs put {self.local}{n} /heirlooms/{n}/file")

    def is_intact(self, n):
        done = self.cluster.run(f"fs get /heirlooms/{n}/file {self.local}")
        return done.returncode == 0 and filecmp.cmp(self.local, f"{self.local}{n}", shallow=False)

    def look(self, when):
        lost = [n for n in range(len(self.sizes)) if not self.is_intact(n)]
        self.cluster.expect(self.check, f"the list of old files that are not intact {when}", lost, [])


@contextlib.contextmanager
def night(cluster, options, seed):
    """It is submitted before the block, and verified after it."""
    tasks, name, path = options.rate * 16, f"night-{seed}", f"{cluster.folder}/data/night.jsonl"
    sh(f"{cluster.binary} generate night --tasks {tasks} --seed {seed} > {path}")
    id = cluster.recorder.begin("night", tasks=tasks)
    assert cluster.insist(f"submit {path} --name {name}")
    yield
    if cluster.insist(f"job wait {name}"):
        [[reruns]] = cluster.rows(f"select count(*) from tasks where job = '{name}' and attempts > 1", 300)
        cluster.recorder.end(id, reruns=int(reruns))
        cluster.insist(f"verify {path} --name {name} --allow-reruns --sample-files 50")


def stop_stores(cluster, how):
    [store.revive() for store in cluster.stores]
    [store.signal(how) for store in cluster.stores]
    for store in cluster.stores:
        store.child.wait(60)
        store.child = None


def back_up(cluster, how):
    """In the middle of jobs and calls. No client outlives it, so each call is of the time before or after."""
    stop_stores(cluster, how)
    cluster.kill_clients()
    [store.copy_folder("backup") for store in cluster.stores]


def restore(cluster, workers):
    """As the runbook says, but that only these workers are stopped."""
    [client.signal(signal.SIGSTOP) for client in cluster.hub]
    cluster.kill_mounts()
    cluster.kill_clients()
    stop_stores(cluster, signal.SIGTERM)
    [worker.kill() for worker in workers]
    cluster.stores[:] = [store for store in cluster.stores if "--node" in store.argv]
    cluster.list_stores()
    [store.put_back("backup") for store in cluster.stores]


def restored(cluster, options, draw):
    """Twice. The second time the stores were killed for the backup, one has joined since, and a worker is overlooked."""
    heirlooms = Heirlooms(cluster, "restored")
    for second, how in enumerate([signal.SIGTERM, signal.SIGKILL]):
        cluster.stop_clients(cluster.hub)  # Their submissions are not resumed by anybody.
        with night(cluster, options, options.seed * 1000 + second):
            with faults.round_of(cluster, ["backup"]):
                back_up(cluster, how)
                since = now()
                [store.start() for store in cluster.stores]
            cluster.start_clients()
            cluster.insist("fs rm --recursive /heirlooms")
            cluster.insist("fs mkdir /mistake")
            if second:
                join(cluster)
                cluster.insist("node settle")
            time.sleep(draw.uniform(8, 15))  # The deleted files' bytes are freed meanwhile.
            with faults.round_of(cluster, ["restore"]):
                restore(cluster, stopped := cluster.workers[second:])
                cluster.recorder.note("undone", since=since)
                [node.start() for node in cluster.stores + stopped]
            cluster.start_clients()
            heirlooms.look("after a restore")
            cluster.expect_exit("restored", "fs stat /mistake", 1)
            faults.inflict(cluster, ["kill", "kill_worker"], draw)
        time.sleep(10)


def force(cluster, draw):
    """One store is cut off and falls behind. Two others are then lost for good, with which it shared a partition."""
    lagging, *lost = draw.sample(cluster.voters()[draw.randrange(9)], 3)
    fault, names = faults.Fault(cluster, "", lagging, 0), " ".join(store.name for store in lost)
    with fault.dropping(fault.alone(lagging)):
        time.sleep(draw.uniform(2, 4))
        for store in lost:
            store.kill(), store.client.kill()
            cluster.stores.remove(store)
    time.sleep(6)
    cluster.expect_exit("forced", "status", 3)
    cluster.run(f"node abandon {names}")
    time.sleep(3)
    cluster.expect_exit("forced", "status", 3)
    folders = " ".join(f"--data {store.data}" for store in cluster.stores)
    cluster.expect_exit("forced", f"node abandon {names} {folders} --accept-data-loss", 0)
    cluster.list_stores()
    return lost


def forced(cluster, options, draw):
    """Afterwards all but the heirlooms is deleted, and the clients begin anew, with the same names, workers and mounts."""
    heirlooms = Heirlooms(cluster, "forced")
    cluster.insist("exec --no-wait --name doomed -- sleep 1000")
    time.sleep(10)
    with contextlib.ExitStack() as recovery:
        recovery.enter_context(faults.round_of(cluster, ["unsafe_recovery"]))
        lost = force(cluster, draw)
        if can_heal := len(cluster.stores) >= 3:
            recovery.close()  # The survivors must become healthy before any store joins.
        heirlooms.look("after an unsafe recovery")
        state = cluster.rows("select state from jobs where job = 'doomed'")
        cluster.expect("forced", "the state of a job that was running", state, [["cancelled"]])
        if not can_heal:
            cluster.expect_exit("forced", "status", 1)
        [join(cluster) for _ in lost]
    cluster.insist("node settle")
    cluster.stop_clients(cluster.clients())
    time.sleep(3)  # For the messages that are on their way.
    cluster.play("clear")
    cluster.recorder.note("undone", since=0)
    cluster.play("prepare")
    cluster.start_clients()
    with night(cluster, options, options.seed * 1000):
        haunt(cluster, lost, 10)
        for name in ("kill", "empty_disk", "isolate", "kill_all", "kill_worker"):
            faults.inflict(cluster, [name], draw)
    heirlooms.look("after all else was deleted")
