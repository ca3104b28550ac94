"""After `close` has returned, another client's task is accepted, saved and run, if one store of three pauses for two seconds."""

import os
import signal
import subprocess
import sys
import threading
import time

from rig import CONTROL, Cluster, main, say


def body():
    import tablestack

    c = Cluster(3, 3, 8)
    c.spawn(
        "worker", "--slots=256", "--interpreters=2", f"--python={sys.executable}", stderr=subprocess.DEVNULL
    )
    one, two, ran, tries = c.client(), c.client(), [], 0
    for pause in range(6):
        jobs = [one.executor(f"job-{pause}-{n}") for n in range(8)]
        others = [two.attach(job.name) for job in jobs]
        [other.submit(abs, 0).result() for other in others]

        def race(job, other):
            job.close()
            CONTROL and time.sleep(0.5)
            try:
                future = other.submit(str, "late")
                other.flush()
                ran.append(future.result(30))
            except tablestack.Error:
                pass

        store = c.stores[pause % 3].process
        if not CONTROL:
            store.send_signal(signal.SIGSTOP)
            threading.Timer(2, store.send_signal, [signal.SIGCONT]).start()
        threads = [threading.Thread(target=race, args=pair) for pair in zip(jobs, others)]
        [it.start() for it in threads], [it.join() for it in threads], time.sleep(2.2)
        tries += len(jobs)
        if ran:
            break
        c.is_healthy(15)
    say(f"{len(ran)} of {tries} closed jobs took and ran a client's task")
    c.close(), os._exit(int(bool(ran)))


main(body)
