"""Times `fs lineage` in a cluster with many records: python bench/lineage.py PROGRAM TASKS

Each function declares a read of one file, and writes another, in trees with four children to a node. Each tree is a job, which is then
removed. It uses the cluster of $TABLESTACK_CLUSTER, and goes on after the trees that are there.
"""

import json
import subprocess
import sys
import time

import tablestack

LEVELS, CHILDREN = 8, 4
TREE = sum(CHILDREN**level for level in range(LEVELS))


def path_of(tree: int, node: int) -> str:
    return f"/trees/{tree}/{node // 1000}/{node}"


def grow(tree: int, node: int) -> None:
    task = tablestack.current_task()
    task.write(path_of(tree, node), b"")
    for child in range(CHILDREN * node + 1, min(CHILDREN * (node + 1) + 1, TREE)):
        task.options(reads=[path_of(tree, node)]).spawn(grow, tree, child)


def main(program: str, tasks: int) -> None:
    cluster = tablestack.Client()
    if not cluster.files.exists("/sample"):
        cluster.files.pipe("/sample", b"")
        cluster.files.mkdir("/trees")
    for tree in range(len(cluster.files.ls("/trees")), -(-tasks // TREE)):
        with cluster.executor() as executor:
            executor.options(reads=["/sample"]).submit(grow, tree, 0).result()
    for words in [path_of(0, TREE - 1)], [path_of(0, 100), "--downstream", "--depth=1"]:
        for _ in range(3):
            began = time.monotonic()
            ran = subprocess.run([program, "fs", "lineage", "--json", *words], check=True, capture_output=True)
            print(words, f"{len(json.loads(ran.stdout))} rows in {time.monotonic() - began:.3f} s")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
