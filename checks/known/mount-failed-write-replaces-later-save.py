"""A write whose `close` has failed must not come back later and replace what another machine has saved since.
Here a reader (as `less` or `tail -f`) has the file open meanwhile. CONTROL=1 leaves the reader out."""

import os
import signal
import time

import tablestack
from common import CONTROL, conclude, error_of, mount


def main():
    with (
        tablestack.LocalCluster(workers=0) as cluster,
        mount(cluster, "--timeout=2") as a,
        mount(cluster) as b,
    ):
        (a / "f").write_bytes(b"first")
        reader = None if CONTROL else os.open(a / "f", os.O_RDONLY)
        writer = os.open(a / "f", os.O_WRONLY | os.O_TRUNC)
        os.write(writer, b"FAILED" * 20_000)  # Large, so the save stops before its outcome could be in doubt.
        stores = [node["pid"] for node in cluster.nodes() if node["role"] == "store"]
        [os.kill(pid, signal.SIGSTOP) for pid in stores]
        closed = error_of(os.close, writer)
        time.sleep(4)  # Longer than the mount's timeout.
        [os.kill(pid, signal.SIGCONT) for pid in stores]
        time.sleep(3)
        assert closed and (b / "f").read_bytes() == b"first"

        (b / "f").write_bytes(b"second")  # Confirmed.
        opened = (a / "f").read_bytes()[:6]
        reader is None or os.close(reader)
        time.sleep(2)
        left = cluster.files.cat("/f")[:6]
        return (opened, left) != (b"second", b"second"), (
            f"close gave {closed}; then the other mount saved b'second'; a new open here read {opened}, "
            f"and after the reader had closed, the cluster had {left}"
        )


if __name__ == "__main__":
    conclude(*main())
