"""Every state that a power cut can leave of one synced change to a file on ext4 without a journal.

The disk may keep any subset of the blocks that were written since its last flush, and each change here ends with just one.
Run it as root in an empty folder, under `unshare --mount`.
"""

import itertools
import os
import subprocess
from pathlib import Path

PAGE = 4096


def sh(line: str) -> bytes:
    return subprocess.run(line, shell=True, capture_output=True, check=False).stdout


def trial(extents: int, pins: int, change: str) -> None:
    sh("rm -f image; mkdir -p point; truncate -s 16M image; mkfs.ext4 -q -b 4096 -O ^has_journal image")
    sh("mount -o loop,noinit_itable image point")
    stat = Path("/sys/block", Path(sh("findmnt -no SOURCE point").decode().strip()).name, "stat")
    file = os.open("point/volume", os.O_RDWR | os.O_CREAT)
    for number in range(pins):
        sh(f"fallocate --keep-size -o {(64 << 20) + 2 * number * PAGE} -l {PAGE} point/volume")
    for number in range(extents):
        os.pwrite(file, b"x" * 3 * PAGE, 4 * number * PAGE)
        os.fsync(file)
    sh("sync -f point")
    before, flushes = Path("image").read_bytes(), int(stat.read_text().split()[15])
    if change == "write":
        os.pwrite(file, b"y" * PAGE, 4 * extents * PAGE)
        os.fsync(file)
    else:
        sh(f"fallocate --punch-hole -o {PAGE} -l {PAGE} point/volume")
    after, flushes = Path("image").read_bytes(), int(stat.read_text().split()[15]) - flushes
    os.close(file)
    sh("umount point")
    written = [at for at in range(0, len(after), PAGE) if before[at : at + PAGE] != after[at : at + PAGE]]
    states = [kept for count in range(len(written) + 1) for kept in itertools.combinations(written, count)]
    losses = 0
    for kept in states:
        image = bytearray(before)
        for at in kept:
            image[at : at + PAGE] = after[at : at + PAGE]
        Path("copy").write_bytes(image)
        sh("e2fsck -fy copy")
        found = sh("debugfs -R 'cat /volume' copy")
        losses += any(found[(4 * number + 2) * PAGE :][:PAGE] != b"x" * PAGE for number in range(extents))
    print(f"{extents} extents, {pins} pins, {change}: {flushes} flush; loss in {losses} of {len(states)}")


for change in ("write", "punch"):
    for extents, pins in ((3, 0), (4, 0), (4, 5), (335, 5)):
        trial(extents, pins, change)
