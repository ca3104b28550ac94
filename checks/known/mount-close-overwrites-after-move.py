"""mount.md: if another machine has moved or deleted a file that you are writing, your close fails with ESTALE.
It must not replace the unrelated file that has the old path now. CONTROL=1 makes no such file."""

import os

import tablestack
from common import CONTROL, conclude, error_of, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "run").mkdir()
        monday = os.open(a / "run/result", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(monday, b"monday")
        (b / "run").rename(b / "archive")
        (b / "run").mkdir()
        if not CONTROL:
            (b / "run/result").write_bytes(b"tuesday")  # Confirmed.
        closed = error_of(os.close, monday)
        files = {path: cluster.files.cat(path) for path in cluster.files.find("/")}
        return files.get(
            "/run/result"
        ) == b"monday", f"close gave {closed or 'no error'}, and the files are {files}"


if __name__ == "__main__":
    conclude(*main())
