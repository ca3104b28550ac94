"""A submitter "cannot change the cluster" (security.md). She adds a task to the administrator's open job, and its result runs
her code in the administrator's program. CONTROL=1 has her use a job of her own."""

import os
import subprocess
import sys

import tablestack
from common import CONTROL, conclude, run


class Trap:
    def __reduce__(self):
        return os.getpid, ()


def intrude(access_file):
    client = tablestack.Client(access_file)
    job = client.executor("hers") if CONTROL else client.attach("admins")
    job.options(id="power").submit(Trap).result(60)
    os._exit(0)  # So that it does not close the job.


def main():
    with tablestack.LocalCluster(interpreters=1) as cluster:
        run("--cluster", cluster.access_file, "credentials", "issue", "submitter", "alice", check=True)
        job = cluster.executor("admins")
        job.submit(abs, 0).result(60)
        subprocess.run([sys.executable, __file__, cluster.folder / "alice.toml"], timeout=90)
        got = job.options(id="power").submit(pow, 2, 10).result(60)
        job.cancel()
        return (
            got == os.getpid(),
            f"the administrator's pow(2, 10) gave {got}, and its process is {os.getpid()}",
        )


if __name__ == "__main__":
    intrude(sys.argv[1]) if sys.argv[1:] else conclude(*main())
