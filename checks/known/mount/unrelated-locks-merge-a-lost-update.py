# Each machine's program holds `lockf` on a pid file of its OWN, and raises a shared counter in place. They share no lock, so
# the second close must fail with ESTALE (docs/mount.md: "on a lock file that they use too"; U2, U18). The control takes no locks.
from rig import CONTROL, main, write


def test(rig):
    tops, programs = [rig.mount("a"), rig.mount("b")], [rig.python(), rig.python()]
    write(f"{tops[0]}/counter", b"5")
    for n, (top, program) in enumerate(zip(tops, programs)):
        if not CONTROL:
            assert program(f"own = open('{top}/{n}.pid', 'a'); fcntl.lockf(own, fcntl.LOCK_EX)") is None
        assert (
            program(
                f"f = os.open('{top}/counter', os.O_RDWR); os.pwrite(f, b'%d' % (int(os.pread(f, 9, 0)) + 1), 0)"
            )
            is None
        )
    told, saved = [it("os.close(f); it = 'success'") for it in programs], rig.saved("/counter")
    return int(saved) == 5 + told.count(
        "success"
    ), f"the closes gave {told}, and the counter went from 5 to {saved}"


main(test)
