# A program writes a file and then sets its mode, as `cp -p`, `tar` and `install` do. Meanwhile another machine has moved the
# directory, which a save follows. The control leaves out the move.
import os

from rig import CONTROL, main


def test(rig):
    a, b, here, name = rig.mount("a"), rig.mount("b"), rig.python(), "run" if CONTROL else "moved"
    os.mkdir(f"{a}/run")
    here(f"f = os.open('{a}/run/out', os.O_WRONLY | os.O_CREAT, 0o600); os.write(f, b'result')")
    CONTROL or os.rename(f"{b}/run", f"{b}/moved")
    told, mode = (
        (here("os.fchmod(f, 0o640)"), here("os.close(f)")),
        os.stat(f"{b}/{name}/out").st_mode & 0o777,
    )
    return told == (None, None) and mode == 0o640, f"fchmod and close gave {told}, and the mode is {mode:o}"


main(test)
