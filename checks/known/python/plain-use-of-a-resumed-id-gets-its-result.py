"""An id that a resuming executor has used is used again, for a different call, without `resume=True`."""

import os
import sys
import traceback

import tablestack


def spawn():
    return tablestack.current_task().options(id="it").spawn(str, "second")


def passes_for_second(cluster, name, second):
    job = cluster.executor(name)
    other = cluster.attach(name, resume=not os.environ.get("CONTROL"))
    assert other.options(id="it").submit(str, "first").result() == "first"
    try:
        value = second(job).result()
    except (ValueError, tablestack.TaskFailed):
        value = None
    return job.wait().state == "done" and value == "first"


try:
    with tablestack.LocalCluster(stores=1, interpreters=1, partitions=2) as cluster:
        ways = {
            "submit": lambda job: job.options(id="it").submit(str, "second"),
            "spawn": lambda job: job.future(job.submit(spawn).result()),
        }
        wrong = [name for name, second in ways.items() if passes_for_second(cluster, name, second)]
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the second call got the first one's result, in a job that is done, by: {wrong}")
sys.exit(1 if wrong else 0)
