# Two machines add records to a file under `lockf` of the whole file: lock, fstat, write at the end, unlock. B has renamed the file
# within its directory. No confirmed record may go. The control leaves out the rename.
import os

from rig import CONTROL, main, write

ADD = "fcntl.lockf(f, fcntl.LOCK_EX); os.pwrite(f, {}, os.fstat(f).st_size); os.fsync(f); fcntl.lockf(f, fcntl.LOCK_UN); it = 'success'"


def test(rig):
    a, b, here, there = rig.mount("a"), rig.mount("b"), rig.python(), rig.python()
    write(f"{a}/ledger", b"1111")
    here(f"f = os.open('{a}/ledger', os.O_RDWR)"), there(f"f = os.open('{b}/ledger', os.O_RDWR)")
    name = "ledger" if CONTROL else "ledger.1"
    os.rename(f"{b}/ledger", f"{b}/{name}")
    assert there(ADD.format(b"2222")) == "success"
    told, saved = here(ADD.format(b"3333")), rig.saved(f"/{name}")
    return saved == b"11112222" + b"3333" * (told == "success"), f"A got {told}, and the cluster has {saved}"


main(test)
