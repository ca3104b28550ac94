# A program on A opens a list with "r+" and reads it. B appends a line, which is saved. The program writes its list back in place.
# That must fail with ESTALE, or keep B's line (U2). The trigger is a `tail -f` of the list on A, which the control leaves out.
import os
import time

from rig import CONTROL, main, read, wait, write


def test(rig):
    a, b, editor = rig.mount("a"), rig.mount("b"), rig.python()
    write(f"{a}/list", b"one todo\ntwo todo\n")
    editor(f"f = open('{a}/list', 'r+b', 0); old = f.read()")
    if not CONTROL:
        rig.start(f"exec tail -f -s 0.2 {a}/list > {rig.top}/seen")
        assert wait(lambda: os.path.exists(f"{rig.top}/seen") and read(f"{rig.top}/seen"))
    write(f"{b}/list", b"three todo\n", "ab")
    time.sleep(3)
    told = editor(
        "f.seek(0); f.write(old.replace(b'one todo', b'one done')); f.truncate(); f.close(); it = 'success'"
    )
    saved = rig.saved("/list")
    return b"three" in saved, f"the editor got {told}, and the cluster has {saved}"


main(test)
