"""The runbook's rolling upgrade, with faults while the releases are mixed and while the format is raised.

Without `--next-build` both releases are the same, so all is restarted and there is no format to raise.
"""

import argparse
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import faults
import tablestack
from cluster import Cluster, Process
from holders import HolderFault, start_holder


def roll(cluster: Cluster, nodes: list[Process], binary: str) -> None:
    for node in nodes:
        with faults.round_of(cluster, ["roll"]), faults.Fault(cluster, "roll", node, 0).noted(node):
            assert node.child
            node.signal(signal.SIGTERM)
            node.child.wait(60)
            node.argv[0] = binary
            node.start()


def install_package(cluster: Cluster, build: str) -> None:
    """For the Pythons that start from now on."""
    package = f"{cluster.folder}/data/packages/tablestack"
    shutil.copytree(os.path.dirname(tablestack.__file__), package, ignore=shutil.ignore_patterns("*.so"))
    os.symlink(f"{build}/libtablestack_native.so", f"{package}/_native.abi3.so")
    os.environ["PYTHONPATH"] = os.path.dirname(package)


def upgraded(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    build = options.next_build and os.path.abspath(options.next_build)
    old, new = cluster.binary, f"{build}/tablestack" if build else cluster.binary

    def harm(*names: str) -> None:
        for name in names:
            with faults.round_of(cluster, [name]):
                HolderFault(cluster, name, draw.choice(cluster.stores), draw.random(), options.stretch).run()

    with faults.round_of(cluster, []):
        for host in (101, 102, 103):
            start_holder(cluster, host)
    first, second, *rest = draw.sample(cluster.stores, len(cluster.stores))
    roll(cluster, [first], new)
    harm("empty_disk", "isolate")
    roll(cluster, [second], new)
    harm("power_cut_of_all", "old_disk")
    roll(cluster, [first], old)
    harm("kill")
    roll(cluster, [*rest, first, *cluster.holders], new)
    cluster.binary = new
    cluster.expect_exit("upgrade", "upgrade", 1 if build else 0)

    if build:
        install_package(cluster, build)
    roll(cluster, cluster.workers, new)  # Before the clients, whose calls an older interpreter may fail.
    cluster.stop_clients(cluster.clients())
    cluster.kill_mounts()
    with open(plan := f"{cluster.folder}/plan.json") as file:
        text = file.read()
    with open(plan, "w") as file:
        file.write(text.replace(old, new))
    cluster.start_clients()
    with faults.round_of(cluster, ["upgrade", "power_cut_of_all"]), ThreadPoolExecutor() as pool:
        fault = HolderFault(cluster, "power_cut_of_all", first, draw.random())
        fault.back_up(first)
        cluster.await_health(faults.RECOVERY_S)
        pool.submit(cluster.run, "upgrade")
        time.sleep(draw.uniform(0, 0.3))
        fault.power_cut_of_all()
    cluster.expect_exit("upgrade", "upgrade", 0)
    with faults.round_of(cluster, ["old_disk"]):  # From before the upgrade.
        faults.Fault(cluster, "old_disk", first, 0).restart(first, lambda: first.put_back("old"))
    harm("empty_disk", "power_cut_of_all", "first_disk")
