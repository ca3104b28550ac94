# Programs on two machines take turns under `flock`. A's mount is killed with -9. It must end, and its programs must get errors.
# To hit the moment in few tries, the mount is first paused and resumed until one of its threads is seen waiting for the mount itself.
# The control kills it at a pause in which none is.
import glob
import os
import signal
import subprocess
import sys
import time

from rig import CONTROL, main, read, sh, wait

LOOP = """import fcntl, os, sys
f = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND | os.O_CREAT)
while True: fcntl.flock(f, fcntl.LOCK_EX); os.write(f, b'line\\n'); fcntl.flock(f, fcntl.LOCK_UN); __import__('time').sleep(0.01)"""


def waits_for_itself(pid):
    try:
        return [
            it for it in glob.glob(f"/proc/{pid}/task/*") if b"request_wait_answer" in read(f"{it}/wchan")
        ]
    except OSError:
        return []


def test(rig):
    b, end, tries = rig.mount("b"), time.time() + 80, 0
    for n in range(8):
        rig.start([sys.executable, "-c", LOOP, f"{b}/log{n}"], stderr=subprocess.DEVNULL)
    for attempt in range(8):
        a = rig.mount(f"a{attempt}")
        mount = rig.mounts[a]
        users = [
            rig.start([sys.executable, "-c", LOOP, f"{a}/log{n}"], stderr=subprocess.DEVNULL)
            for n in range(8)
        ]
        time.sleep(1)
        while time.time() < end:
            mount.send_signal(signal.SIGSTOP), time.sleep(0.003)
            tries += 1
            if bool(waits_for_itself(mount.pid)) != CONTROL:
                break
            mount.send_signal(signal.SIGCONT), time.sleep(0.005)
        mount.kill()
        if not wait(lambda: mount.poll() is not None, 10):
            hung = sum(it.poll() is None for it in users)
            unmount = sh(f"fusermount3 -u {a}", check=False)
            return (
                False,
                f"10 s after kill {attempt + 1} ({tries} pauses) the mount has {len(waits_for_itself(mount.pid))} thread waiting for itself, {hung} of 8 programs hang, and fusermount3 -u gives {unmount.returncode} {unmount.stderr.strip()}",
            )
        if CONTROL or time.time() > end:
            break
        time.sleep(0.1)
        for n in range(8):  # The dead mount's locks would last 15 s.
            os.unlink(f"{b}/log{n}")
            rig.start([sys.executable, "-c", LOOP, f"{b}/log{n}"], stderr=subprocess.DEVNULL)
        for it in rig.children[:-8]:
            it.kill()
    return True, f"the mount ended each time ({tries} pauses)"


main(test)
