"""Ray: plain tasks from one driver, or with `--actors=1` calls on actors, which bypass its scheduler."""

import os

import common
import harness
import ray_tasks  # isort: skip  It sets Ray's environment.
import ray


@ray.remote(num_cpus=0, enable_task_events=False)
class Actor:
    def run(self, index):
        return index


def main():
    parser = harness.task_parser(__doc__, slots=len(os.sched_getaffinity(0)))
    parser.add_argument("--actors", type=int, default=0)
    args = parser.parse_args()
    with harness.sandbox() as folder:
        ray_tasks.start_ray(folder, args.slots)
        actors = [Actor.remote() for _ in range(args.slots * args.actors)]
        targets = [actor.run for actor in actors] or [ray.remote(enable_task_events=False)(harness.no_op())]
        figures = harness.measure_functions(
            lambda count: ray.get([targets[index % len(targets)].remote(index) for index in range(count)]),
            args.tasks,
        )
        ray.shutdown()
    common.report(figures)


if __name__ == "__main__":
    main()
