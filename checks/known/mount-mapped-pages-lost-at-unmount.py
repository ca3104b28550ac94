"""A program maps a file, closes it, writes, unmaps and exits. A clean stop of the mount just afterwards must save
those pages, or at least not exit with 0. CONTROL=1 waits 5 s before the stop."""

import os
import subprocess
import sys
import tempfile
import time

import tablestack
from common import CONTROL, conclude

SIZE = 30 << 20
WRITER = f"""
import ctypes, os, sys
c = ctypes.CDLL(None)
c.mmap.restype, size = ctypes.c_void_p, ctypes.c_size_t({SIZE})
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, {SIZE})
pages = ctypes.c_void_p(c.mmap(None, size, 3, 1, file, ctypes.c_long(0)))  # Readable, writable, shared.
os.close(file)
ctypes.memset(pages, ord("A"), {SIZE})
assert c.munmap(pages, size) == 0
os._exit(0)
"""


def main():
    with tablestack.LocalCluster(workers=0) as cluster, tempfile.TemporaryDirectory() as folder:
        mount = subprocess.Popen([cluster.program, "--cluster", cluster.access_file, "mount", folder])
        try:
            assert any(time.sleep(0.05) or os.path.ismount(folder) for _ in range(400)), "cannot mount"
            subprocess.run([sys.executable, "-c", WRITER, f"{folder}/f"], check=True)
            time.sleep(5 * CONTROL)
        finally:
            mount.terminate()
            code = mount.wait(60)
        time.sleep(1)
        saved = cluster.files.cat("/f").count(b"A")
        return (
            code == 0 and saved != SIZE,
            f"the mount exited with {code}, and {saved} of {SIZE} written bytes are saved",
        )


if __name__ == "__main__":
    conclude(*main())
