"""guarantees.md: ESTALE comes only of another's change. After one fsync has timed out, the only writer of a file
must be able to go on saving once the cluster is back. CONTROL=1 leaves the outage out."""

import contextlib
import os
import signal
import time

import tablestack
from common import CONTROL, conclude, error_of, mount


@contextlib.contextmanager
def stores_paused(cluster):
    stores = [node["pid"] for node in cluster.nodes() if node["role"] == "store" and not CONTROL]
    try:
        yield [os.kill(pid, signal.SIGSTOP) for pid in stores]
    finally:
        [os.kill(pid, signal.SIGCONT) for pid in stores]


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster, "--timeout=2") as a:
        log = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(log, b"0\n")
        with stores_paused(cluster):
            first = error_of(os.fsync, log)
        time.sleep(4)
        later = [error_of(os.write, log, b"%d\n" % n) or error_of(os.fsync, log) for n in range(1, 6)]
        later.append(error_of(os.close, log))
        saved = cluster.files.cat("/log").split()
        return (
            "ESTALE" in later,
            f"the outage gave {first}; five later fsyncs and close gave {later}; {len(saved)} of 6 lines are saved",
        )


if __name__ == "__main__":
    conclude(*main())
