#!/usr/bin/env python3

# A job has one first program, and behind it 10,000 samples of 1,000 tasks. No task has over 10,000 followers. The program fails,
# and the operator retries the job. Another job's 64 programs only sleep, and none may run again. There is no fault.
# The stores have --memory-limit 1G, in proportion to 4G for a night. CONTROL=1 cancels the job before the program fails.
import os
import time

import rig

TASKS = rig.size("TASKS", 10e6)


def test():
    rig.start_bystander(64)
    flag = f"{rig.FOLDER}/fail"
    index = dict(
        id="index", exec=dict(argv=["sh", "-c", f"until rm {flag} 2>/dev/null; do sleep 0.2; done; exit 1"])
    )
    sample = "\n".join(
        f'{{"id":"@/{k}","group":"@","after":["{"@/0" if k else "index"}"],"sim":{{"sleep_ms":20}}}}'
        for k in range(1000)
    )
    run = rig.start(
        "run",
        rig.job_file("night", [index] + [sample.replace("@", str(n)) for n in range(TASKS // 1000)]),
        "--name",
        "night",
        log="run",
    )
    rig.until(lambda: rig.rows("select tasks from jobs where job = 'night'") == [[str(TASKS + 1)]], 150, 1)
    time.sleep(5)
    assert rig.bystander_reruns() == 0
    prober = rig.Prober()
    rig.must("job", "cancel", "night") if rig.CONTROL else open(flag, "w").close()
    run.wait(120)
    time.sleep(10)
    at_failure, first_wait = rig.bystander_reruns(), prober.take()
    if not rig.CONTROL:
        rig.must("job", "retry", "night")
    time.sleep(20)
    rig.until(lambda: rig.cli("status").returncode == 0)
    at_retry = rig.bystander_reruns() - at_failure
    lost = rig.rows("select count(*) from attempts where job = 'bystander' and outcome = 'lost'")[0][0]
    return at_failure + at_retry == 0, (
        f"the other job's 64 programs ran again {at_failure} times as the job ended, and {at_retry} times afterwards, {lost} as `lost`; "
        f"the longest write took {first_wait} s, and then {prober.take()} s"
    )


rig.run(test, "--workers", 200, "--worker-processes", 2, "--memory-limit", os.environ.get("LIMIT", "1G"))
