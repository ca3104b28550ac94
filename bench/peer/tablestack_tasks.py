"""Tablestack with its defaults: three replicas, fsync and TLS. `tablestack bench` verifies the job."""

import common
import harness

SLOTS_OF_A_WORKER = 64


def main():
    args = harness.task_parser(__doc__, slots=64_000).parse_args()
    with harness.sandbox() as folder:
        workers = {
            "workers": args.slots // SLOTS_OF_A_WORKER,
            "slots": SLOTS_OF_A_WORKER,
            "worker_processes": 1,
        }
        run = common.bench(
            shape="independent", tasks=args.tasks, seed=common.fresh_seed(), dir=folder, **workers
        )
    cpu = sum(run[f"{part}_cpu_us_per_task"] for part in ("store", "worker", "submitter"))
    figures = {
        "tasks_per_s": round(run["tasks_per_s"]),
        "cpu_us_per_task": round(cpu, 1),
        "cores_busy": round(cpu * run["tasks_per_s"] / 1e6, 1),
        "seconds": round(run["seconds"], 1),
    }
    common.report(figures)


if __name__ == "__main__":
    main()
