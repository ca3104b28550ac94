#!/usr/bin/env python3
"""Job 1 writes /ref/index, and its second task, which is `after` the writer, reads it later. Meanwhile job 2 runs with --reuse, and makes
/ref/index as a temporary output, which the cluster removes. Job 3 then writes it anew. Nobody has asked to delete job 1's file: job 2 replaced it.
"A task of the earlier job fails if it would read what the later job has replaced." CONTROL=1 leaves out `temporary`."""

from rig import CONTROL, ROOT, Cluster, give_up, program, until, verdict

cluster = Cluster("c", stores=1, workers=1)
write = lambda text: program("w", f"echo {text} >out", outputs={"out": "/ref/index"})
cluster.submit(
    "one",
    [
        write("one"),
        program("slow", f"until [ -e {ROOT}/go ]; do sleep 0.1; done", after=["w"]),
        program("r", "cat in >out", {"in": "/ref/index"}, {"out": "/result"}, after=["slow"]),
    ],
)
until(lambda: cluster.states("one")["w"] == "done", 30) or give_up("no first file")
second = write("two")
CONTROL or second.update(temporary=["/ref/index"])
cluster.submit(
    "two",
    [second, program("r", "cat in >out", {"in": "/ref/index"}, {"out": "/other"}, after=["w"])],
    "--reuse",
)
cluster.run("job", "wait", "two")
cluster.submit("three", [write("three")], "--reuse")
cluster.run("job", "wait", "three")
(ROOT / "go").touch()
code, result = cluster.run("job", "wait", "one", check=False).returncode, cluster.get("/result")
verdict(code == 0 and result != b"one\n", f"job 1 exits with {code}, and its reader has got {result}")
