"""A store joins with `--data` at a folder in which a user already has `logs/` and `checkpoints/`, as on a shared scratch disk.
It may refuse the folder, but must leave the user's files where they are (N9, C14). The control gives it an empty subfolder.
"""

import time

from rig import CONTROL, ROOT, Cluster, free_address, say, until, verdict

cluster = Cluster("cluster", "--workers=1", "--partitions=2")
disk = ROOT / "scratch"
names = [
    "logs/train.log",
    "logs/0/rank.log",
    "checkpoints/best.pt",
    "checkpoints/1/model.pt",
    "checkpoints/500/model.pt",
]
for name in names:
    (disk / name).parent.mkdir(parents=True, exist_ok=True)
    (disk / name).write_text(name)
command = ["store", "--config", cluster.folder / "store.toml", "--join", free_address(), "--memory-limit=1G"]
for _ in range(2):
    store = cluster.spawn(*command, "--data", disk / "store" if CONTROL else disk)
    time.sleep(5)
    until(cluster.is_healthy, 20)
    store.terminate()
    say(
        "the store has ended with",
        store.wait(30),
        [str(it.relative_to(disk)) for it in disk.rglob("*") if it.suffix in (".pt", ".log")],
    )
contents = {it.read_text() for it in disk.rglob("*") if it.suffix in (".pt", ".log")}
gone = [name for name in names if name not in contents]
moved = [name for name in names if name in contents and not (disk / name).exists()]
verdict(gone or moved, f"of the user's files, {gone} are deleted, and {moved} are moved")
