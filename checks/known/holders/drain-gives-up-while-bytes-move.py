"""Three holders with 120 MiB of files are drained over a link of 50 Mbit/s, which takes a minute and never stands still.
`node drain` must wait for it, since `--timeout` counts only time without progress (F11, C48).
CONTROL=1 leaves the link unlimited. It needs root, for two network namespaces.
"""

import subprocess

from rig import CONTROL, MIB, bug, fine, main


def story(cluster):
    far, near, cluster.net = cluster.namespace(), cluster.namespace(), "10.77.0."
    steps = [f"ip -n {far} link add wire type veth peer name wire netns {near}"]
    for namespace, hosts in ((far, (101, 102, 103)), (near, (1, 2, 3))):
        steps += [f"ip -n {namespace} address add 10.77.0.{host}/24 dev wire" for host in hosts]
        steps += [f"ip -n {namespace} link set wire up"]
    for step in steps:
        subprocess.run(step.split(), check=True)
    cluster.where = lambda name: ["ip", "netns", "exec", far if str(name).startswith("holder") else near]
    holders = cluster.start().add_holders(3)
    files = {f"/d{number}/f": cluster.put(f"/d{number}/f", 30 * MIB) for number in range(4)}
    cluster.await_closed()
    cluster.await_health()

    if not CONTROL:
        subprocess.run(
            f"tc -n {far} qdisc add dev wire root tbf rate 50mbit burst 32k latency 200ms".split(), check=True
        )
    drain = cluster.run("--timeout=20", "node", "drain", *[holder.name for holder in holders], check=False)
    if drain.returncode:
        copied = sum(path.stat().st_blocks for store in cluster.stores for path in store.volumes()) >> 11
        return bug(f"node drain failed after {copied} MiB had been copied: {drain.said.splitlines()[-1]}")
    return (
        bug("files cannot be read")
        if cluster.unreadable(files)
        else fine("the drain has ended, and every file reads back")
    )


main(story)
