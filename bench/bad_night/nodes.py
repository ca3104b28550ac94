"""One machine's share of the nodes, and of the faults."""

import os
import shlex
import shutil
import subprocess
import time
from collections import Counter
from pathlib import Path

from common import TABLESTACK, flags, note, run

from . import hosts
from .hosts import Host, apply_rules, chain
from .plan import Event, Node, Plan, process_name

# The stores that will be cut off run with this group, by which the firewall knows their packets.
CUT_GROUP = 54321
TABLE = "ip bad_night"


def make_keys(plan: Plan, folder: Path) -> Path:
    places = [word for it in plan.stores for word in flags(store=it.address, zone=f"zone-{it.zone}")]
    run(TABLESTACK, "init", "--dir", folder, "--replicas", plan.args.replicas, *places)
    for holder in plan.holders:
        run(TABLESTACK, "credentials", "issue", "holder", holder.name, "--dir", folder)
    return folder


class Machine:
    def __init__(self, plan: Plan, index: int, keys: Path, folder: Path, kept: Path | None) -> None:
        self.plan, self.index, self.folder, self.kept = plan, index, folder, kept
        # A store leaves a receipt beside its file, which would keep the next scene from beginning.
        self.keys = shutil.copytree(keys, folder / "own-keys")
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.commands: list[subprocess.Popen[bytes]] = []
        self.lives: Counter[Node] = Counter()
        self.hosts: dict[int, Host] = {}
        self.has_cut = False
        for part in ("logs", "record"):
            (folder / part).mkdir()

    def words(self, node: Node) -> list[str]:
        args = self.plan.args
        keeper = flags(data=self.folder / node.name, dead_after=args.seconds // 2)
        if node.role == "store":
            is_initial = node in self.plan.stores
            identity = (
                flags(node=node.number) if is_initial else flags(join=node.address, zone=f"zone-{node.zone}")
            )
            return [
                "store",
                *flags(config=self.keys / "store.toml"),
                *identity,
                *keeper,
                *flags(sql_memory="8G", sql_timeout=600),
                *shlex.split(args.store_flags),
            ]
        if node.role == "holder":
            listen = f"0.0.0.0:{self.hosts[node.number].port}"
            place = flags(name=node.name, address=node.address, listen=listen, zone=f"zone-{node.zone}")
            return ["holder", *flags(cluster=self.keys / f"{node.name}.toml"), *place, *keeper]
        name = process_name(node, self.lives[node])
        return [
            "worker",
            *flags(
                cluster=self.keys / "worker.toml",
                name=name,
                workers=args.workers_a_node,
                slots=args.slots,
                threads=1,
                scratch=self.hosts[node.number].scratch,
            ),
        ]

    def spawn(self, name: str, *words: object, group: int | None = None) -> subprocess.Popen[bytes]:
        with open(self.folder / "logs" / f"{name}.log", "a") as log:
            argv = ["setpriv", "--pdeathsig=KILL", *map(str, words)]
            return subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=group)

    def launch(self, node: Node) -> None:
        syncs = "fsync,fdatasync"
        slow = f"strace -D -f --seccomp-bpf -qq -o /dev/null -e trace={syncs} -e inject={syncs}:delay_exit={self.plan.args.slow_ms}ms"
        wrapper = slow.split() if node == self.plan.slow else []
        wrapper += [] if node.role == "store" else self.hosts[node.number].enter
        group = CUT_GROUP if node.role == "store" and node.zone == self.plan.cut_zone else None
        self.processes[node] = self.spawn(node.name, *wrapper, TABLESTACK, *self.words(node), group=group)

    def start(self) -> None:
        for holder in (holder for holder in self.plan.holders if holder.machine == self.index):
            self.hosts[holder.number] = Host(holder, self.folder)
            if "scratch" in self.plan.sick.get(holder.number, ""):
                self.hosts[holder.number].mount_scratch()
        if self.hosts:
            hosts.forward_to(list(self.hosts.values()))
        for node in (node for node in self.plan.nodes if node.machine == self.index):
            if node.role == "store":
                run(TABLESTACK, *self.words(node), "--bootstrap")
            self.launch(node)

    def kill(self, node: Node) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def command(self, *words: object) -> list[object]:
        return [TABLESTACK, "--cluster", self.keys / "access.toml", *words]

    def begin(self, name: str, *words: object) -> subprocess.Popen[bytes]:
        """A client's command, which ends with the scene at the latest."""
        self.commands.append(self.spawn(name, *self.command(*words)))
        return self.commands[-1]

    def harm(self, start: float) -> None:
        for event in self.plan.events:
            time.sleep(max(0, start + event.at - time.time()))
            self.carry_out(event)

    def carry_out(self, event: Event) -> None:
        own = [node for node in event.nodes if node in self.processes]
        if self.index == 0:
            note(f"{event.at:6.1f} s: {event.harm} {' '.join(node.name for node in event.nodes[:4])}")
        if event.harm == "drain" and self.index == 0:
            self.begin("drain", "node", "drain", event.nodes[0].name, f"--timeout={self.plan.args.seconds}")
        elif event.harm == "cut" and own:
            self.cut(own)
        elif event.harm == "sicken" and own:
            number = own[0].number
            pids = [self.processes[nodes[number - 1]].pid for nodes in (self.plan.workers, self.plan.holders)]
            self.hosts[number].sicken(self.plan.sick[number], pids, self.plan.args.sick_mbit_s)
        elif event.harm in ("kill", "replace", "empty"):
            for node in own:
                self.kill(node)
                self.lives[node] += 1
                if event.harm == "empty":
                    shutil.rmtree(self.folder / node.name)
                if event.harm != "kill":
                    self.launch(node)

    def cut(self, nodes: list[Node]) -> None:
        self.has_cut = True
        ports = ", ".join(node.address.partition(":")[2] for node in nodes if node.role == "store")
        links = ", ".join(self.hosts[node.number].link for node in nodes if node.role == "holder")
        drops = {
            "output": f"meta skgid {CUT_GROUP}",
            "input": f"tcp dport {{ {ports or 1} }}",
            "prerouting": f"iifname {{ {links or 'none'} }}",
            "postrouting": f"oifname {{ {links or 'none'} }}",
        }
        apply_rules(TABLE, "".join(chain(hook, f"{match} drop") for hook, match in drops.items()))

    def ended(self) -> list[str]:
        """The nodes that have ended unasked."""
        codes = {node.name: process.poll() for node, process in self.processes.items()}
        return [f"{name} exited with {code}" for name, code in codes.items() if code is not None]

    def troubles(self) -> list[str]:
        logs = (self.folder / "logs").iterdir()
        return self.ended() + [f"{log.name} has a panic" for log in logs if b"panicked" in log.read_bytes()]

    def close(self) -> None:
        for trouble in self.troubles() if self.index else []:
            note(trouble)
        everything = [*self.commands, *self.processes.values()]
        for process in everything:
            process.kill()
        for host in self.hosts.values():
            host.thaw()
        for process in everything:
            process.wait()
        for host in self.hosts.values():
            host.close()
        if self.hosts:
            run("nft", "delete", "table", *hosts.TABLE.split())
        if self.has_cut:
            run("nft", "delete", "table", *TABLE.split())
        for part in ("logs", "record"):
            if self.kept:
                shutil.copytree(self.folder / part, self.kept / part, dirs_exist_ok=True)


def bytes_under(folder: Path) -> int:
    return int(run("du", "--summarize", "--block-size=1", folder).split()[0]) if os.path.exists(folder) else 0
