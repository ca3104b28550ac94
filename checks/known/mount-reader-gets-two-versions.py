"""mount.md: a reader keeps the version that it opened, or fails with ESTALE, but never gets a mixture.
Here another process on the reader's machine appends one byte. CONTROL=1 leaves that out."""

import os

import tablestack
from common import CONTROL, conclude, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "f").write_bytes(b"1" * (8 << 20))
        with open(a / "f", "rb", buffering=0) as reader:
            read, failure = reader.read(1 << 20), None
            with open(os.devnull if CONTROL else a / "f", "ab", buffering=0) as appender:
                appender.write(b"x")
                (b / "f").write_bytes(b"2" * (8 << 20))
            try:
                while more := reader.read(1 << 20):
                    read += more
            except OSError as error:
                failure = error.strerror
        old, new = read.count(b"1"), read.count(b"2")
        return bool(
            old and new
        ), f"one reader got {old} bytes of the old version and {new} of the new; error: {failure}"


if __name__ == "__main__":
    conclude(*main())
