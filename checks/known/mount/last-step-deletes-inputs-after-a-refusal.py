# `bash -c 'program > out && rm -r inputs'`, as ssh, cron and workflow engines run it. Another machine moves `out` away, so its
# save is refused. The inputs must stay. Bash runs its last command by `exec`. The control adds `; exit`, so that it forks.
import os
import subprocess
import sys

from rig import CONTROL, main, sh, wait, write


def test(rig):
    a, b, go = rig.mount("a"), rig.mount("b"), f"{rig.top}/go"
    sh(f"cd {a}; mkdir inputs away; for n in 1 2 3 4 5; do echo $n > inputs/$n; done")
    program = f"""{sys.executable} -c 'import os; os.write(1, b"result"); os.mkdir("{go}.ready")\nwhile not os.path.exists("{go}"): pass'"""
    script = rig.start(f"{program} > out && rm inputs/*" + "; exit" * CONTROL, cwd=a, stderr=subprocess.PIPE)
    assert wait(lambda: os.path.exists(f"{go}.ready"))
    os.rename(f"{b}/out", f"{b}/away/out")
    write(go, b"")
    errors = script.communicate(timeout=60)[1]
    assert rig.saved("/away/out") == b"", "the save was not refused"
    left = sorted(os.listdir(f"{b}/inputs"))
    return len(left) == 5, f"the output was refused; of 5 inputs {left} are left; {errors[:120]}"


main(test)
