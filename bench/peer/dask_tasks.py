"""Dask distributed: one scheduler, and workers that run coroutine tasks on their event loop."""

import os
import sys

os.environ.update(
    DASK_DISTRIBUTED__ADMIN__EVENT_LOOP="uvloop",
    DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING="False",
    DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION="inf",
    DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED="False",
)

import common
import harness
from distributed import Client

PORT = 24010
ADDRESS = f"tcp://{harness.HOST}:{PORT}"
LOCAL = ["--host", harness.HOST, "--no-dashboard", "--dashboard-address", f"{harness.HOST}:0"]


def start_scheduler():
    module = "distributed.cli.dask_scheduler"
    harness.spawn(sys.executable, "-m", module, "--port", PORT, *LOCAL)
    harness.wait_until(lambda: harness.listening(PORT))


def start_worker(folder, slots):
    harness.spawn(
        sys.executable, "-m", "distributed.cli.dask_worker", ADDRESS, *LOCAL, "--no-nanny",
        "--nthreads", slots, "--memory-limit", 0, "--local-directory", folder,
    )  # fmt: skip


def main():
    parser = harness.task_parser(__doc__, slots=5000)
    parser.add_argument("--workers", type=int, default=5)
    args = parser.parse_args()
    with harness.sandbox() as folder:
        start_scheduler()
        for _ in range(args.workers):
            start_worker(folder, args.slots // args.workers)
        client = Client(ADDRESS, direct_to_workers=True)
        client.wait_for_workers(args.workers, timeout=60)
        seconds = [harness.duration(i) for i in range(args.tasks)]
        kept = []  # Releasing futures costs the scheduler more; leave that out of the timing.

        def run(count):
            kept.append(client.map(harness.async_task, range(count), seconds[:count], pure=False))
            return client.gather(kept[-1])

        run(min(1000, args.tasks))
        results, figures = harness.measure(lambda: run(args.tasks), args.tasks)
        harness.check(results, args.tasks)
        client.close(timeout=30)
    common.report(figures)


if __name__ == "__main__":
    main()
