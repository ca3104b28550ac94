"""A pipeline with 40 parts in /a fails, and is resumed with --reuse. Between the two, an unrelated job with --reuse fails, since /a/ref/index is
missing. A later job builds the index, and the unrelated job's retry should succeed. The control does not resume the pipeline.
"""

import os
import sys
import time

from common import cluster, lines, rows, run


def task(id, script, inputs, output, **more):
    return {
        "id": id,
        "exec": {"argv": ["sh", "-c", script], "inputs": inputs, "outputs": {"out": output}},
        **more,
    }


def pipeline(last):
    parts = {f"in{number}": f"/a/part{number}" for number in range(40)}
    makes = [task(id, "echo a >out", {}, path, temporary=[path]) for id, path in parts.items()]
    return lines([*makes, task("use", last, parts, "/a/result", after=list(parts))])


with cluster("--workers=1", "--slots=4", "--partitions=2"):
    assert run("run", "-", input=pipeline("exit 1"), check=False).returncode == 1
    other = lines([task("align", "cp in out", {"in": "/a/ref/index"}, "/b/result")])
    assert run("run", "-", "--name=other", "--reuse", input=other, check=False).returncode == 1
    if not os.environ.get("CONTROL"):
        run("run", "-", "--reuse", input=pipeline("cat in* >out"))
        deadline = time.monotonic() + 40
        while run("fs", "stat", "/a/part0", check=False).returncode == 0:
            assert time.monotonic() < deadline, "the temporary output stays"
            time.sleep(0.05)
    run("run", "-", input=lines([task("index", "echo index >out", {}, "/a/ref/index")]))
    run("job", "retry", "other")
    code = run("job", "wait", "other", check=False).returncode
    errors = rows("select error from tasks where job = 'other'")
    print(f"the unrelated job's retry exited with {code}: {errors}")
    sys.exit(code != 0)
