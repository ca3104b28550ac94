# A program rewrites a file of mode 600 with public bytes, and then calls fchmod(644). Another machine must never see the secret
# bytes with mode 644. The control syncs before the fchmod.
import os

from rig import CONTROL, main, read, write


def test(rig):
    a, b, here = rig.mount("a"), rig.mount("b"), rig.python()
    write(f"{a}/file", b"secret"), os.chmod(f"{a}/file", 0o600)
    assert (
        here(
            f"f = os.open('{a}/file', os.O_WRONLY | os.O_TRUNC); os.write(f, b'public'); {CONTROL} and os.fsync(f); os.fchmod(f, 0o644)"
        )
        is None
    )
    saw = oct(os.stat(f"{b}/file").st_mode & 0o777), read(f"{b}/file")
    return saw != ("0o644", b"secret"), f"the other machine sees {saw}"


main(test)
