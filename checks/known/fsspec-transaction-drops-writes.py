"""What is written in an fsspec transaction must be saved whole, or something must raise.
CONTROL=1 does the same without the transaction."""

import contextlib

import tablestack
from common import CONTROL, conclude


def main():
    with tablestack.LocalCluster(workers=0) as cluster:
        files = cluster.files
        try:
            with contextlib.nullcontext() if CONTROL else files.transaction:
                for number in range(3):
                    with files.open("/log", "ab") as log:
                        log.write(b"%d" % number)
                late = files.open("/late", "wb")
                late.write(b"x" * (6 << 20)), late.write(b"end")
            late.close()
        except (OSError, ValueError, RuntimeError, tablestack.Error) as error:
            return False, f"it was refused: {error!r}"
        log, size = files.cat("/log"), files.size("/late") if files.exists("/late") else 0
        return (log, size) != (b"012", (6 << 20) + 3), (
            f"three appends left {log}; a file that was closed after the block has {size} of {(6 << 20) + 3} bytes"
        )


if __name__ == "__main__":
    conclude(*main())
