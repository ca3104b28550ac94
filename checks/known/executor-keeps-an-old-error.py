"""All stores are paused for longer than the client's timeout, and a `submit` rightly fails. Once they are back, the same
executor must take calls again. CONTROL=1 takes a new executor."""

import json
import os
import signal

import tablestack
from common import CONTROL


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        client = tablestack.Client(cluster.access_file, timeout=3)
        executor = client.executor()
        executor.submit(abs, 0).result(60)
        nodes = json.loads((cluster.folder / "nodes.json").read_text())
        stores = [node["pid"] for node in nodes if node["role"] == "store"]
        [os.kill(store, signal.SIGSTOP) for store in stores]
        try:
            while True:
                executor.submit(abs, 1)
                executor.flush()
        except tablestack.Error:
            pass
        finally:
            [os.kill(store, signal.SIGCONT) for store in stores]
        assert cluster.executor().submit(abs, 2).result(60) == 2, "the cluster is not back"
        try:
            got = (client.executor() if CONTROL else executor).submit(abs, -3).result(60)
            return False, f"it gave {got}"
        except tablestack.Error as error:
            return True, f"the cluster serves, and the executor raises {error!r}"


if __name__ == "__main__":
    is_wrong, seen = main()
    print(seen, flush=True)
    os._exit(is_wrong)  # An executor that has failed would change the exit code.
