# A program appends lines of 1,000 bytes, one `write` each, and a shell on the same mount runs `: > log`. The log must then begin
# with a whole line. The control does the same on the local disk.
import os
import sys

from rig import CONTROL, main, read, sh, wait

LOGGER = """import os, sys
f = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
while not os.path.exists(sys.argv[2]): os.write(f, b'<' + b'x' * 997 + b'>\\n')
os.write(f, b'<' + b'x' * 997 + b'>\\n'); os.close(f)"""


def test(rig):
    a, torn, rounds = rig.top if CONTROL else rig.mount("a"), [], 40
    for n in range(rounds):
        log, stop = f"{a}/log{n}", f"{rig.top}/stop{n}"
        logger = rig.start([sys.executable, "-c", LOGGER, log, stop])
        assert wait(lambda: os.path.exists(log) and os.path.getsize(log) > 10000)
        sh(f": > {log}; : > {stop}")
        assert logger.wait(60) == 0
        data = read(log) if CONTROL else rig.saved(f"/log{n}")
        torn += [len(it) for it in data.splitlines() if len(it) != 999][:1]
    return not torn, f"{len(torn)} of {rounds} logs have a torn line; lengths {torn}"


main(test)
