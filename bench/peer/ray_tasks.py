"""Ray, as calls on async actors. That is its fastest way: plain tasks need a process for each slot."""

import os
import sys
from pathlib import Path

os.environ.update(RAY_USAGE_STATS_ENABLED="0", RAY_task_events_report_interval_ms="0")
os.environ.update(RAY_enable_metrics_collection="0", RAY_AUTH_MODE="disabled")

import common
import harness
import ray

PORT = 24000


@ray.remote(num_cpus=0, enable_task_events=False)
class Worker:
    async def run(self, index, seconds):
        return await harness.async_task(index, seconds)


@ray.remote(num_cpus=0)
class Submitter:
    """A single driver is limited to about a core, so several share the submitting."""

    def __init__(self, slots):
        self.target = Worker.options(max_concurrency=slots).remote().run

    def run(self, tasks):
        return ray.get([self.target.remote(*task) for task in tasks])


def start_ray(folder, cores=1, object_store_memory=1 << 30):
    command = Path(sys.executable).with_name("ray")
    harness.spawn(
        command, "start", "--head", f"--node-ip-address={harness.HOST}", f"--port={PORT}",
        f"--num-cpus={cores}", "--include-dashboard=false", "--disable-usage-stats",
        "--min-worker-port=24100", "--max-worker-port=24999", f"--temp-dir={folder}",
        f"--object-store-memory={object_store_memory}",
    ).wait()  # fmt: skip
    ray.init(f"{harness.HOST}:{PORT}", _node_ip_address=harness.HOST, log_to_driver=False)


def main():
    parser = harness.task_parser(__doc__, slots=4000)
    parser.add_argument("--submitters", type=int, default=4)
    args = parser.parse_args()
    with harness.sandbox() as folder:
        start_ray(folder)
        n = args.submitters
        submitters = [Submitter.remote(args.slots // n) for _ in range(n)]

        def run(tasks):
            parts = ray.get([each.run.remote(tasks[i::n]) for i, each in enumerate(submitters)])
            return [result for part in parts for result in part]

        tasks = [(i, harness.duration(i)) for i in range(args.tasks)]
        run(tasks[:2000])
        results, figures = harness.measure(lambda: run(tasks), args.tasks)
        harness.check(results, args.tasks)
        ray.shutdown()
    common.report(figures)


if __name__ == "__main__":
    main()
