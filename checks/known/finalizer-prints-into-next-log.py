"""A task's log holds what that task has printed. Here one task leaves an object in a cycle, whose finalizer prints when
the next task collects garbage. CONTROL=1 has the first task collect it."""

import gc

import tablestack
from common import CONTROL, conclude


def leave(collects):
    class Noisy:
        def __del__(self):
            print("of the first task", flush=True)

    gc.collect()  # So that no collection is due before this task ends.
    noisy = Noisy()
    noisy.cycle = noisy
    del noisy
    if collects:
        gc.collect()


def collect():
    gc.collect()
    print("of the second task")


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster, cluster.executor() as executor:
        executor.submit(leave, CONTROL).result(60)
        (second := executor.submit(collect)).result(60)
        log = executor.log(second).stdout
        return b"first" in log, f"the second task's log is {log}"


if __name__ == "__main__":
    conclude(*main())
