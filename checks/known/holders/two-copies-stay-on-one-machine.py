"""Three machines, each in a zone of its own, have a store and a holder. Files are written while one machine restarts. Once it is back
and `node settle` has returned, each volume must have its copies on three machines (C52), or else count as `under_protected`
("they share a zone or a host though the cluster has others"). CONTROL=1 leaves out the restart.
"""

import time

from rig import CONTROL, MIB, bug, fine, main, say


def story(cluster):
    stores, machines = cluster.start(zones="abc").stores, {}
    for number, (store, zone) in enumerate(zip(stores, "abc"), 1):
        holder = cluster.new_holder(f"--zone={zone}", address=f"{cluster.net}{number}:7500").start()
        machines[store.name] = machines[holder.name] = zone
    cluster.await_holders()

    restarted = [] if CONTROL else [stores[2], cluster.holders[2]]
    for node in restarted:
        node.stop()
    for number in range(6):
        cluster.put(f"/d{number}/f", 2 * MIB)
    for node in restarted:
        node.start()
    cluster.await_health()
    time.sleep(20)
    cluster.run("node", "settle")

    volumes = cluster.rows("select holders, under_protected from volumes")
    say(volumes)
    crowded = [
        it
        for it in volumes
        if len({machines[name] for name in it["holders"].split(",")}) < 3 and not it["under_protected"]
    ]
    if crowded:
        return bug(
            f"{len(crowded)} of {len(volumes)} volumes keep two copies on one machine, unflagged; status exits with {cluster.status()}"
        )
    return fine("no volume keeps two copies on one machine unnoticed")


main(story)
