"""Two holders of a striped volume are destroyed at once, and the network is then cut. Old files must still be read."""

import argparse
import random
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import faults
import tablestack
from cluster import Cluster, Process
from holders import start_holder

HOSTS = range(101, 110)
CUTS = ["split", "tangle", "isolate", "one_way", "lossy", "dead_link"]
# Around the sizes at which a file is cut into pieces, has a second block, or is passed on by the holders.
SIZES = [65_537, 200_001, 1 << 20, (1 << 20) + 1, 3_333_333, 18 << 20]


class Library:
    """Files of random bytes that nobody changes. Every other one is a copy by `fs cp`, whose source is deleted."""

    def __init__(self, cluster: Cluster, draw: random.Random) -> None:
        self.cluster, self.draw = cluster, draw
        self.files = tablestack.Client(timeout=300).files
        self.crcs: dict[str, int] = {}

    def add(self) -> str:
        """Returns their folder."""
        top = f"/library/{self.cluster.recorder.new_id()}"
        for n, size in enumerate(SIZES * 2):
            path, data = f"{top}/{n}/file", self.draw.randbytes(size)
            if self.draw.random() < 0.5:
                self.files.pipe_file(f"{top}/source", data)
                assert self.cluster.insist(f"fs cp --force {top}/source {path}")
                self.files.rm(f"{top}/source")
            else:
                self.files.pipe_file(path, data)
            self.crcs[path] = zlib.crc32(data)
        return top

    def look(self, when: str) -> None:
        """By a new client, which has no cache."""
        with tablestack.Client(timeout=60) as client, ThreadPoolExecutor(4) as pool:

            def read(path: str) -> None:
                try:
                    seen: int | str = zlib.crc32(client.files.cat_file(path))
                except (OSError, tablestack.Unavailable) as error:
                    seen = repr(error)
                self.cluster.expect("two-holders", f"the checksum of {path} {when}", seen, self.crcs[path])

            list(pool.map(read, self.crcs))


def victims(cluster: Cluster, top: str, draw: random.Random) -> list[Process]:
    """A new volume's whole copy and one piece, or two of its pieces."""
    striped = cluster.rows(
        f"""select v.holders from blocks b join volumes v on v.volume = b.volume
        where b.path like '{top}/%' and v.width > 1"""
    )
    assert striped, "no new file is striped"
    whole, *pieces = draw.choice(striped)[0].split(",")
    names = draw.choice([[whole, draw.choice(pieces)]] * 2 + [draw.sample(pieces, 2)])
    return [holder for holder in cluster.holders if holder.name in map(str.strip, names)]


def pairs(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    with faults.round_of(cluster, []):
        for host in HOSTS:
            start_holder(cluster, host, zones=len(HOSTS))
        time.sleep(10)
    library = Library(cluster, draw)
    for name in draw.sample(CUTS, 4):
        lost = victims(cluster, library.add(), draw)
        fault = faults.Fault(cluster, name, draw.choice(cluster.stores), draw.random(), options.stretch)
        with faults.round_of(cluster, ["two_destroyed", "holders_split", name]), ThreadPoolExecutor() as pool:
            for holder in lost:
                holder.kill()
            for holder in lost:
                holder.put_back(None)
            library.look("just after two holders were destroyed")
            nodes = cluster.holders + cluster.stores + cluster.workers
            side = [node.host for node in draw.sample(nodes, len(nodes) // 2)]
            cutting = pool.submit(fault.run)
            with fault.dropping(faults.between(side, [it.host for it in nodes if it.host not in side])):
                with fault.noted(*nodes):
                    library.look("while the network is cut")
                    time.sleep(draw.uniform(4, 12) * options.stretch)
            cutting.result()
            time.sleep(draw.uniform(0, 6))
            for holder in lost:
                holder.start()
    library.look("in the end")
