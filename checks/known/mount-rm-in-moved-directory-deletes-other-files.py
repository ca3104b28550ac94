"""A process whose working directory is moved by another machine must stay in that directory, or get an error.
It must not land in the new directory that has the old name. CONTROL=1 moves it through the same mount."""

import subprocess
import time

import tablestack
from common import CONTROL, conclude, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "run").mkdir()
        (a / "run/monday.tmp").write_bytes(b"1")
        shell = subprocess.Popen(["sh", "-c", "read go; rm *.tmp"], cwd=a / "run", stdin=subprocess.PIPE)
        other = a if CONTROL else b
        (other / "run").rename(other / "archive")
        (other / "run").mkdir()
        (other / "run/tuesday.tmp").write_bytes(b"2")  # Confirmed.
        time.sleep(3)  # Well past the second for which directories are remembered.
        shell.communicate(b"\n", 60)
        files = cluster.files.find("/")
        return (
            "/run/tuesday.tmp" not in files,
            f"`rm *.tmp` in Monday's directory exited with {shell.returncode}, and left {files}",
        )


if __name__ == "__main__":
    conclude(*main())
