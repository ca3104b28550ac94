"""`Job.log` gives "what a task printed in its last attempt". A task that is done must not show the log, and the exit
code, of an attempt that failed. CONTROL=1 has the last attempt print something."""

import tablestack
from common import CONTROL, conclude


def flaky():
    if tablestack.current_task().attempt == 1:
        print("the checksum is wrong")
        raise ValueError
    CONTROL and print("fine")


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster, cluster.executor() as executor:
        future = executor.options(retries=1).submit(flaky)
        future.result(60)
        log = executor.log(future)
        return bool(log and log.exit_code), f"the task is done, and its log is {log}"


if __name__ == "__main__":
    conclude(*main())
