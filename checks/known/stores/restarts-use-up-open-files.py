"""A store with 64 partitions and a limit of 1,024 open files is stopped cleanly and started again 24 times. Each time, one client
sends 400 messages of 1 kB. The store must keep running, and have them all.

Promises: C10 (no node ends unasked), C1. docs/security.md says only that a low limit "shrinks the numbers of connections". The
control has a limit of 4,096."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, end, main, until

LIMIT = ["prlimit", "--nofile=4096:4096" if CONTROL else "--nofile=1024:1024"]


@main
def _():
    cluster = Cluster(stores=1, replicas=1, partitions=64)
    [store], client, sent = cluster.stores, cluster.client(10), 0

    def send(number):
        try:
            return store.is_running and not client.mailbox(f"box{number}").send(b"x" * 1000)
        except Exception:
            return False

    for restart in range(1, 25):
        store.stop()
        store.start(LIMIT)
        until(lambda: not store.is_running or cluster.status().returncode == 0, 30)
        sent += sum(ThreadPoolExecutor(4).map(send, range(400)))
        if not store.is_running:
            store.start(LIMIT)
            time.sleep(5)
            again = "runs again" if store.is_running else "ends again at the next start"
            errors = [line for line in store.log.read_text().splitlines() if line.startswith("error")]
            end(
                1,
                f"the store ended after restart {restart}, and {again}:",
                errors[-1].replace(str(store.data), ""),
            )
    [row] = cluster.rows("select count(*) as n from messages")
    end(
        int(not row["n"] == sent == 9600),
        f"the store runs after 24 restarts, and has {row['n']} of 9600 messages",
    )
