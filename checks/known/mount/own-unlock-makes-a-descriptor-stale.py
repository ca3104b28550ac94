# Two machines each change their own range of a table under `lockf`. After its successful unlock, A seeks to the end and reads.
# The earlier release, like a local disk, answers. In the control B has finished before A locks.
from rig import CONTROL, main, write


def test(rig):
    a, b, here, there = rig.mount("a"), rig.mount("b"), rig.python(), rig.python()
    write(f"{a}/table", b"." * 8)
    theirs = lambda: there(
        f"f = os.open('{b}/table', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX, 4, 4); os.pwrite(f, b'BBBB', 4); os.close(f)"
    )
    CONTROL and theirs()
    here(
        f"f = os.open('{a}/table', os.O_RDWR); fcntl.lockf(f, fcntl.LOCK_EX, 4, 0); os.pread(f, 4, 0); os.pwrite(f, b'AAAA', 0)"
    )
    CONTROL or theirs()
    assert here("fcntl.lockf(f, fcntl.LOCK_UN, 4, 0)") is None
    saw = here("it = os.lseek(f, 0, 2)"), here("it = os.pread(f, 4, 0)")
    return saw == (8, b"AAAA"), f"the seek and the read of A's own record gave {saw}"


main(test)
