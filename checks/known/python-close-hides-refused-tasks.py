"""Tasks that the cluster has refused must make `submit`, `close` or the end of `with` raise. Here a first run stopped after
five tasks, which closed its named job, and a second attaches to add all ten. CONTROL=1 leaves the job open."""

import tablestack
from common import CONTROL, conclude


def publish(n):
    tablestack.current_task().write(f"/out/{n}", "x")


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster, tablestack.Client(cluster.access_file) as client:
        first = client.executor("night")
        [first.options(id=f"{n}").submit(publish, n).result(60) for n in range(5)]
        if not CONTROL:
            client.close()  # As the end of a program does, also after Ctrl-C or an exception.
            cluster.attach("night").wait(60)
        for _ in range(5):  # The refusal may overtake the loop.
            try:
                with cluster.attach("night") as job:
                    for n in range(10):
                        job.options(id=f"{n}").submit(publish, n)
            except (RuntimeError, tablestack.Error) as error:
                refusal = error
                continue
            files = len(cluster.files.ls("/out"))
            return (
                files != 10,
                f"nothing raised, the job is {job.report().state}, and {files} of 10 submitted tasks ran",
            )
        return False, f"it was refused: {refusal!r}"


if __name__ == "__main__":
    conclude(*main())
