"""Stores join, leave, and boot again after they have left."""

import time

from cluster import sh


def await_answer(cluster, store):
    """Until then a store may not know its name, and with such a folder it rightly joins as a new one."""
    query, deadline = (
        f"select node from nodes where node = '{store.name}' and role = 'store' and state = 'up'",
        time.monotonic() + 300,
    )
    while not (answers := cluster.rows(query, 300)) and time.monotonic() < deadline:
        time.sleep(0.1)
    return bool(answers)


def join(cluster):
    newcomer = cluster.new_store()
    with newcomer.lock:  # Until it has its name.
        newcomer.client = cluster.new_client(newcomer.host)
        newcomer.start()
        id = cluster.recorder.begin("command", command="node join")
        cluster.recorder.end(id, "ok" if await_answer(cluster, newcomer) else "error")
        newcomer.has_joined = True
        cluster.list_stores()
        cluster.copy_early(newcomer)
    newcomer.client.start()


def remove(cluster, leaver):
    with leaver.lock:
        if leaver.child:
            await_answer(cluster, leaver)
        child, leaver.child = leaver.child, None  # It ends by itself.
        cluster.insist(f"node remove {leaver.name}")
        if child:
            child.kill(), child.wait()
        leaver.client.kill()
        cluster.stores.remove(leaver)
        cluster.list_stores()


def haunt(cluster, ghosts, seconds):
    """Removed stores boot again, and may end at once. In the second half, new clients find them in their access files."""
    id = cluster.recorder.begin("fault", name="ghosts", harmed=[], solo=False)
    children = [ghost.start().child for ghost in ghosts]
    for ghost in ghosts:
        ghost.child = None  # A fault that had drawn it leaves it alone.
    time.sleep(seconds / 2)
    cluster.ghosts = ghosts
    cluster.list_stores()
    time.sleep(seconds / 2)
    cluster.ghosts = []
    cluster.list_stores()
    [(child.kill(), child.wait()) for child in children]
    cluster.recorder.end(id)


def change_members(cluster, draw, goes_on):
    """A store joins. Then any store is drained and removed, and boots again from one of its folders."""
    while time.sleep(draw.uniform(5, 20)) or goes_on():
        join(cluster)
        if draw.random() < 0.6:
            cluster.insist("node settle")
        time.sleep(draw.uniform(0, 10))
        leaver = draw.choice(cluster.stores)
        if not goes_on() or not cluster.insist(f"node drain {leaver.name}"):
            return
        remove(cluster, leaver)
        with leaver.lock:
            # With an empty folder, one that had joined would rightly join as a new store.
            leaver.put_back(
                draw.choice(
                    [it for it in leaver.copies() if it != "old"] + [None] * ("--node" in leaver.argv)
                )
            )
        haunt(cluster, [leaver], 6)
        sh(f"rm -rf {leaver.data}")
