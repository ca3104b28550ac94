"""mount.md: if you have "emptied it, as `>` does", your version replaces one that another machine saves meanwhile.
With a real `>`, it must not be dropped while the shell exits with 0. CONTROL=1 leaves the other save out."""

import subprocess
import time

import tablestack
from common import CONTROL, conclude, mount


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        (a / "f").write_bytes(b"old\n")
        script = "{ echo ready >&2; read go; echo mine; } > f"
        shell = subprocess.Popen(["bash", "-c", script], cwd=a, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        assert shell.stderr.readline() == b"ready\n"
        if not CONTROL:
            (b / "f").write_bytes(b"theirs\n")
        _, said = shell.communicate(b"\n", 60)
        time.sleep(1)
        left = cluster.files.cat("/f")
        return shell.returncode == 0 and left != b"mine\n", (
            f"`{{ ...; echo mine; }} > f` exited with {shell.returncode}, printed {said}, and left {left}"
        )


if __name__ == "__main__":
    conclude(*main())
