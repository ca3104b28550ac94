"""One `write` with O_APPEND must stay in one piece: another machine's bytes go before or after it, never inside.
Six processes append lines of up to 5 kB through two mounts. CONTROL=1 has them all use one mount."""

import multiprocessing
import random
import time

import tablestack
from common import CONTROL, conclude, mount


def append(path, writer):
    lines, chance, end = [], random.Random(writer), time.time() + 10
    while time.time() < end and len(lines) < 60:
        line = b"%d %d %s\n" % (writer, len(lines), bytes([65 + writer]) * chance.randrange(5000))
        with open(path, "ab", buffering=0) as log:
            assert log.write(line) == len(line)
        lines.append(line)
    return lines


def main():
    with tablestack.LocalCluster(workers=0) as cluster, mount(cluster) as a, mount(cluster) as b:
        confirmed, end = 0, time.time() + 70
        for number in range(100):
            work = [((a, a if CONTROL else b)[writer % 2] / f"log{number}", writer) for writer in range(6)]
            with multiprocessing.get_context("spawn").Pool(6) as pool:
                lines = sum(pool.starmap(append, work), [])
            confirmed += len(lines)
            saved = set(cluster.files.cat(f"/log{number}").splitlines(keepends=True))
            torn = [line for line in lines if line not in saved]
            if torn or time.time() > end:
                break
        example = [line[:10] + b"..." + line[-10:] for line in saved - set(lines)][:2]
        return bool(
            torn
        ), f"{len(torn)} of {confirmed} confirmed lines are not whole in the file; in their place: {example}"


if __name__ == "__main__":
    conclude(*main())
