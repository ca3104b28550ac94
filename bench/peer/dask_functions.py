"""Dask distributed: `map` and `gather`, on worker processes with one thread each."""

import os

import common
import dask_tasks
import harness
from distributed import Client


def main():
    # One core each is left to the scheduler and the client.
    args = harness.task_parser(__doc__, slots=max(len(os.sched_getaffinity(0)) - 2, 1)).parse_args()
    with harness.sandbox() as folder:
        dask_tasks.start_scheduler()
        for _ in range(args.slots):
            dask_tasks.start_worker(folder, 1)
        client = Client(dask_tasks.ADDRESS, direct_to_workers=True)
        client.wait_for_workers(args.slots, timeout=60)
        kept = []  # Releasing futures costs the scheduler more; leave that out of the timing.

        def run(count):
            kept.append(client.map(harness.no_op(), range(count), pure=False))
            return client.gather(kept[-1])

        figures = harness.measure_functions(run, args.tasks)
        client.close(timeout=30)
    common.report(figures)


if __name__ == "__main__":
    main()
