"""`fs put --recursive` of 300 files of 15 kB over 1 Mbit/s with --timeout 10, on a healthy cluster. The link never stops.
It shows with 500 files and the default timeout too. CONTROL=1 has 100 Mbit/s."""

import os
import subprocess

from rig import CONTROL, Cluster, main, own_network

own_network()


def test():
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    c = Cluster("--workers", "0")
    (tree := c.root / "tree").mkdir()
    for n in range(300):
        (tree / str(n)).write_bytes(os.urandom(15000))
    c.ts("fs", "put", "--recursive", tree, "/warm")
    # The stores are connected by now. Only later connections get the slow ports.
    c.run(
        "sh",
        "-ec",
        f"""tc qdisc add dev lo root handle 1: htb default 1; tc class add dev lo parent 1: classid 1:1 htb rate 10gbit
        tc class add dev lo parent 1: classid 1:2 htb rate {100 if CONTROL else 1}mbit; tc qdisc add dev lo parent 1:2 pfifo limit 60
        tc filter add dev lo parent 1: protocol ip u32 match ip sport 2048 0xfc00 flowid 1:2
        echo 2048 3071 > /proc/sys/net/ipv4/ip_local_port_range""",
    )
    put = c.ts("--timeout", "10", "fs", "put", "--recursive", tree, "/tree", check=False)
    return put.returncode != 0, f"exit {put.returncode}: {put.stderr.strip()[-200:]}"


main(test)
