#!/usr/bin/env python3
"""Each night a check of that night's sample writes "PASS" to one object, and a later job makes that night's report from it.
A report must descend from its own night's sample only. CONTROL=1 writes other bytes each night."""

from rig import CONTROL, ROOT, Cluster, minio, verdict

minio()
cluster = Cluster("a", stores=1, workers=1, worker_flags=["--outside=s3://lab/"])
for night in 1, 2, 3:
    (ROOT / "sample").write_text(f"reads {night}")
    cluster.run("fs", "put", ROOT / "sample", f"/samples/{night}")
    check = f"echo PASS {night if CONTROL else ''} > out"
    cluster.run(
        "exec", f"--input=in=/samples/{night}", "--output=out=s3://lab/status", "--", "sh", "-c", check
    )
    cluster.run(
        "exec", "--input=in=s3://lab/status", f"--output=out=/reports/{night}", "--", "cp", "in", "out"
    )
rows = cluster.json("fs", "lineage", "/reports/2")
sources = sorted(row["path"] for row in rows if row["path"].startswith("/samples/"))
verdict(sources != ["/samples/2"], f"/reports/2 comes from {sources}")
