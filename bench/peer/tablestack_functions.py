"""Tablestack's executor on `LocalCluster`: three replicas, fsync and TLS, and one task for each call."""

import common
import harness
import tablestack


def main():
    args = harness.task_parser(__doc__, slots=1024).parse_args()
    with (
        harness.sandbox() as folder,
        tablestack.LocalCluster(folder, program=common.TABLESTACK, slots=args.slots) as cluster,
        cluster.executor() as executor,
    ):
        figures = harness.measure_functions(
            lambda count: list(executor.map(harness.no_op(), range(count))), args.tasks
        )
    common.report(figures)


if __name__ == "__main__":
    main()
