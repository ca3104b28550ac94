"""If the last `close` returns without an error, what was written through a map must be saved, also when --scratch is too small
for the file. It takes root, for a small tmpfs. CONTROL=1 makes that large."""

import subprocess
import tempfile

import tablestack
from common import CONTROL, conclude, mount


def main():
    import mmap

    with tablestack.LocalCluster(workers=0) as cluster, tempfile.TemporaryDirectory() as scratch:
        cluster.files.pipe("/f", b"o" * (3 << 20))
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=64m" if CONTROL else "size=1m", "none", scratch], check=True
        )
        try:
            with mount(cluster, "--scratch", scratch) as a:
                failure = None
                try:
                    with open(a / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
                        pages[:3] = b"new"
                except OSError as error:
                    failure = error.strerror
        finally:
            subprocess.run(["umount", "-l", scratch])
        saved = cluster.files.cat_file("/f", 0, 3)
        return (
            not failure and saved != b"new",
            f"writing b'new' and closing gave the error {failure}, and the file begins with {saved}",
        )


if __name__ == "__main__":
    conclude(*main())
