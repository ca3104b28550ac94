"""A job writes run/x on a shared disk, and its next task reads that as latest/x before the export. The descendants of latest/x
must include that reader's output. CONTROL=1 asks for those of run/x."""

import json

from rig import CONTROL, ROOT, Cluster, program, verdict

(disk := ROOT / "disk").joinpath("run").mkdir(parents=True)
(disk / "run/x").write_text("old")
(disk / "latest").symlink_to("run")
cluster = Cluster("c", stores=1, workers=1, worker_flags=[f"--outside={disk.as_uri()}"])
real, link = (f"{disk.as_uri()}/{name}/x" for name in ("run", "latest"))
for number in range(5):
    write = program("write", f"echo {number} >out", outputs={"out": real})
    read = program("read", "cp in out", {"in": link}, {"out": f"/copy{number}"}, after=["write"])
    (ROOT / "job.jsonl").write_text(f"{json.dumps(write)}\n{json.dumps(read)}\n")
    cluster.run("run", ROOT / "job.jsonl", f"--name=job{number}")
walk = cluster.run("--json", "fs", "lineage", real if CONTROL else link, "--downstream", check=False)
readers = {it["job"] for it in json.loads(walk.text or "[]") if it["task"] == "read"}
verdict(len(readers) < 5, f"the walk names {len(readers)} of 5 readers")
