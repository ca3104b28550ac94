"""An append whose `close` has returned must not be undone by another client's append (the mount sees to that).
A refusal would do too. Likewise `mode="create"` must have one winner. CONTROL=1 runs the two clients in turn."""

import concurrent.futures
import contextlib

import tablestack
from common import CONTROL, conclude


def main():
    with tablestack.LocalCluster(workers=0) as cluster:
        appended, created = [], []

        def work(writer):
            files = tablestack.Client(cluster.access_file).files
            for number in range(50):
                with contextlib.suppress(FileExistsError):
                    files.pipe_file(f"/claims/{number}", b"%d" % writer, mode="create")
                    created.append(number)
            for number in range(50):
                with contextlib.suppress(OSError):
                    with files.open("/log", "ab") as log:
                        log.write(b"%d %d\n" % (writer, number))
                    appended.append(number)

        with concurrent.futures.ThreadPoolExecutor(1 if CONTROL else 2) as pool:
            list(pool.map(work, range(2)))
        lines = cluster.files.cat("/log").count(b"\n")
        return lines < len(appended) or len(created) > 50, (
            f"the file has {lines} of {len(appended)} confirmed appends; 50 exclusive creations had {len(created)} winners"
        )


if __name__ == "__main__":
    conclude(*main())
