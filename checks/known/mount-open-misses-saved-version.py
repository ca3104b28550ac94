"""mount.md: once `close` has returned, "a file that is opened afterwards, anywhere, shows it".
That must hold also where some process has an unsaved append, as a logger has. CONTROL=1 has no such append."""

import time

import tablestack
from common import CONTROL, conclude, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "log").write_bytes(b"")
        with open(a / "log", "ab", buffering=0) as logger:
            CONTROL or logger.write(b"started\n")
            for number in range(10):
                with open(b / "log", "ab") as theirs:
                    theirs.write(b"done %d\n" % number)
            time.sleep(5)
            shown = (a / "log").read_bytes().count(b"done")
        return (
            shown != 10,
            f"a new open, 5 s later, shows {shown} of the 10 lines that the other mount has saved",
        )


if __name__ == "__main__":
    conclude(*main())
