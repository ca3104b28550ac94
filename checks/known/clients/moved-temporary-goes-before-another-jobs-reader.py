"""A running job has yet to read a temporary output of another job, as a declared input, so the output must stay (docs/jobs.md).
The writer's job moves the output's directory, and the reader names the new path. CONTROL=1 writes it there at once."""

import json
import time

import common
import tablestack
from common import cli

COUNT = 28


def test(folder):
    client = tablestack.Client()
    top = "/done" if common.CONTROL else "/work"
    writer = client.executor("writer")
    paths = [f"{top}/{n}" for n in range(COUNT)]
    writer.options(temporary=paths).submit(
        lambda: [tablestack.current_task().write(it, "x") for it in paths]
    ).result()
    if top == "/work":
        writer.submit(lambda: tablestack.current_task().rename("/work", "/done")).result()
    gate = dict(id="gate", exec=dict(argv=["sh", "-c", f"until test -e {folder}/gate; do sleep 0.2; done"]))
    for n in range(COUNT):
        read = dict(id="read", after=["gate"], exec=dict(argv=["cat", "in"], inputs={"in": f"/done/{n}"}))
        cli("submit", "-", f"--name=reader{n}", input=f"{json.dumps(gate)}\n{json.dumps(read)}\n", check=True)
    time.sleep(1)
    assert writer.wait(40).state == "done"
    open(f"{folder}/gate", "w").close()
    failed = sum(cli("job", "wait", f"reader{n}", timeout=40).returncode == 1 for n in range(COUNT))
    errors = client.query("select error from tasks where state = 'failed' limit 1").to_pylist()
    return not failed, f"{failed} of {COUNT} readers failed {errors}"


common.run(test, "--memory-limit=1G", "--partitions=16")
