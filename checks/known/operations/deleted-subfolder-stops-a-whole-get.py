"""A job makes and deletes scratch folders in a tree, while `fs get --recursive` copies that tree ten times. Each copy may complain
of what has gone, but must copy the 300 files that nobody touches (F21). The control waits for the job's end first.
"""

import json

from rig import CONTROL, ROOT, Cluster, say, verdict

cluster = Cluster("cluster", "--workers=1", "--slots=8", "--partitions=4")
for number in range(300):
    (ROOT / f"source/sample{number}").mkdir(parents=True)
    (ROOT / f"source/sample{number}/result").write_text(str(number))
cluster.run("fs", "put", "--recursive", ROOT / "source", "/run")
with open(ROOT / "job", "w") as job:
    for number in range(300 if CONTROL else 10_000):
        folder, after = f"/run/tmp{number}", [f"clean{number - 8}"] * (number >= 8)
        make = {"sleep_ms": 20, "writes": [{"path": f"{folder}/part", "bytes": 10}]}
        print(json.dumps({"id": f"make{number}", "after": after, "sim": make}), file=job)
        print(
            json.dumps({"id": f"clean{number}", "after": [f"make{number}"], "sim": {"deletes": [folder]}}),
            file=job,
        )
cluster.run("run" if CONTROL else "submit", ROOT / "job")
counts = []
for number in range(10):
    copy = cluster.run("fs", "get", "--recursive", "/run", ROOT / f"copy{number}", check=False)
    counts.append(len(list(ROOT.glob(f"copy{number}/sample*/result"))))
    say(copy.returncode, copy.errors[-150:])
verdict(min(counts) < 300, "of 300 untouched files, the copies have", counts)
