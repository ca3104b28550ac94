"""`CALL drain_worker` fails with "cannot be told. If it comes back, drain it again", or with an outage, after it has told the worker, which then leaves."""

import signal
import subprocess
import time

from rig import CONTROL, Cluster, end, main, until


def body():
    c = Cluster(1, 1, 2)
    worker = c.spawn("worker", "--slots=2", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    name = until(lambda: c.rows("select worker from workers"), 20)[0]["worker"]
    time.sleep(2)
    CONTROL or worker.send_signal(signal.SIGSTOP)
    done = c.run("sql", f"call drain_worker('{name}')", check=False)
    worker.send_signal(signal.SIGCONT)
    has_left = until(lambda: c.rows("select 1 from workers where state = 'left'"), 15)
    is_wrong = done.returncode != 0 and has_left and "may" not in done.stderr
    end(
        int(bool(is_wrong)),
        f"exit {done.returncode}, {done.stderr.strip()!r}; the worker has {'left' if has_left else 'stayed'}",
        c.rows("select state from workers"),
    )


main(body)
