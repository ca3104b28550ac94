"""A descriptor of a file that was deleted through the same mount must never write to a new file of that name.
It does once another machine has saved the file while it was open. CONTROL=1 leaves that save out."""

import os

import tablestack
from common import CONTROL, conclude, error_of, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "f").write_bytes(b"old")
        old = os.open(a / "f", os.O_RDWR)
        if not CONTROL:
            (b / "f").write_bytes(b"theirs")
        (a / "f").unlink()
        (a / "f").write_bytes(b"precious")  # Confirmed.
        errors = error_of(os.ftruncate, old, 0), error_of(os.write, old, b"scratch"), error_of(os.close, old)
        left = cluster.files.cat("/f")
        return (
            left != b"precious",
            f"the deleted file's calls gave {errors}, and the new file b'precious' holds {left}",
        )


if __name__ == "__main__":
    conclude(*main())
