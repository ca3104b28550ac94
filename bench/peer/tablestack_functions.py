"""Tablestack's executor on `LocalCluster`: three replicas, fsync and TLS, and one task for each call."""

import os

import common
import harness
import tablestack


def main():
    parser = harness.task_parser(__doc__, slots=1024)
    parser.add_argument("--interpreters", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--partitions", type=int, default=4)
    args = parser.parse_args()
    shape = {"slots": args.slots, "interpreters": args.interpreters, "partitions": args.partitions}
    with (
        harness.sandbox() as folder,
        tablestack.LocalCluster(folder, program=common.TABLESTACK, **shape) as cluster,
        cluster.executor() as executor,
    ):
        figures = harness.measure_functions(
            lambda count: list(executor.map(harness.no_op(), range(count))), args.tasks
        )
    common.report(figures)


if __name__ == "__main__":
    main()
