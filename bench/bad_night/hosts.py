"""A host name and a network link of its own for each node, and the sicknesses of such a host.

Tablestack tells machines apart by their names and judges their links by the kernel's counters. So nodes that share a
real machine need namespaces, or one that is slow would pass for all of them. The real machine forwards their ports.
"""

import resource
import socket
import subprocess
from pathlib import Path

from common import run

from .plan import Node, Sickness

TABLE = "ip bad_night_hosts"
GATEWAY, HOSTS = "172.30.0.1", "172.31.0.0/16"
MTU = 60_000
SMALL_PACKET = 1500


def apply_rules(table: str, rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=f"table {table} {{\n{rules}}}\n", text=True, check=True)


def chain(hook: str, *rules: str, kind: str = "filter") -> str:
    return f"chain {kind}_{hook} {{ type {kind} hook {hook} priority 0; {'; '.join(rules)}; }}\n"


class Host:
    def __init__(self, holder: Node, folder: Path) -> None:
        self.name, self.link = holder.host, f"to-{holder.host}"
        self.address = f"172.31.{holder.number // 250}.{holder.number % 250 + 1}"
        machine, _, self.port = holder.address.partition(":")
        self.scratch, self.has_disk = folder / f"{self.name}.scratch", False
        net, uts = (folder / f"{self.name}.{kind}" for kind in ("net", "uts"))
        self.enter = ["nsenter", f"--net={net}", f"--uts={uts}"]
        net.touch()
        uts.touch()
        self.scratch.mkdir()
        run("unshare", f"--net={net}", f"--uts={uts}", "hostname", self.name)
        outside = f"""link add {self.link} mtu {MTU} up type veth peer name wire mtu {MTU} netns {net}
            address add {GATEWAY}/32 dev {self.link}
            route add {self.address} dev {self.link}"""
        # The holder is known by the real machine's address. Its own worker must find it there without using the link.
        public = socket.gethostbyname(machine)
        inside = f"""link set lo up
            link set wire up
            address add {self.address}/32 dev wire
            route add default via {GATEWAY} dev wire onlink
            address add {public}/32 dev lo scope host
            route del local {public} table local
            route add local {public} dev lo table 100
            rule add to {public} ipproto tcp dport {self.port} table 100
            rule add to {public} ipproto tcp sport {self.port} table 100"""
        subprocess.run(["ip", "-batch", "-"], input=outside, text=True, check=True)
        subprocess.run([*self.enter, "ip", "-batch", "-"], input=inside, text=True, check=True)

    def mount_scratch(self) -> None:
        """Gives it a scratch disk that can be harmed."""
        image = self.scratch.with_suffix(".image")
        run("truncate", "--size=1G", image)
        run("mkfs.ext4", "-q", image)
        run("mount", "-o", "loop", image, self.scratch)
        self.has_disk = True

    def drop(self, match: str = "") -> None:
        coming, going = (f"{end} {self.link} {match} drop" for end in ("iifname", "oifname"))
        apply_rules(TABLE, chain("prerouting", coming) + chain("postrouting", going))

    def sicken(self, sickness: Sickness, pids: list[int], mbit_s: float) -> None:
        if sickness == "slow link":
            limit = f"root tbf rate {mbit_s}mbit burst 128k latency 200ms".split()
            run("tc", "qdisc", "add", "dev", self.link, *limit)
            run(*self.enter, "tc", "qdisc", "add", "dev", "wire", *limit)
        elif sickness == "hung scratch":
            run("fsfreeze", "--freeze", self.scratch)
        elif sickness == "failing scratch":
            run("xfs_io", "-x", "-c", "shutdown", self.scratch)
        elif sickness == "drops large packets":
            self.drop(f"meta length > {SMALL_PACKET}")
        else:
            for pid in pids:
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3))

    def thaw(self) -> None:
        """A process that waits for a frozen disk cannot be killed."""
        if self.has_disk:
            subprocess.run(["fsfreeze", "--unfreeze", self.scratch], stderr=subprocess.DEVNULL)

    def close(self) -> None:
        run("ip", "link", "delete", self.link)
        spaces = [word.partition("=")[2] for word in self.enter[1:]]
        run("umount", "--lazy", *spaces, *[self.scratch] * self.has_disk)


def forward_to(hosts: list[Host]) -> None:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    ports = ", ".join(f"{host.port} : {host.address}" for host in hosts)
    inward = f"fib daddr type local dnat to tcp dport map {{ {ports} }}"
    # A host drops what seems to come from the address that it shares with the real machine.
    outward = [f"ip saddr {HOSTS} masquerade", f"ip daddr {HOSTS} fib saddr type local masquerade"]
    hooks = {"prerouting": [inward], "output": [inward], "postrouting": outward}
    apply_rules(TABLE, "".join(chain(hook, *rules, kind="nat") for hook, rules in hooks.items()))
