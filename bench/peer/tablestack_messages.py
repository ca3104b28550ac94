"""Tablestack's named mailboxes, with its defaults, under the load of crates/client/examples/mail_load.rs."""

import os

import common
import harness
import psutil

MAIL_LOAD = os.environ.get("MAIL_LOAD", common.BENCH.parent / "target/release/examples/mail_load")


def main():
    parser = harness.message_parser(__doc__)
    parser.add_argument(
        "--senders", type=int, default=1, help="in a lane; the fewer, the larger their batches"
    )
    args = parser.parse_args()
    with harness.sandbox(), common.Cluster(workers=1) as cluster:
        stores = [psutil.Process(pid) for pid in cluster.pids("store").values()]
        load = [MAIL_LOAD, cluster.access, args.lanes, args.senders, args.window, args.seconds]
        figures = harness.measure_messages(load, stores)
    common.report(figures)


if __name__ == "__main__":
    main()
