"""Programs write outside the cluster, to a shared disk or a bucket, while a reader there watches and faults go on."""

import argparse
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
from cluster import HERE, HUB, Cluster, Process, ip

ENDPOINT = f"{ip(HUB)}:9000"
# The largest takes several parts of an upload.
PADDINGS = [0, 100_000, 2_300_000, 20 << 20]


def prefix(cluster: Cluster) -> str:
    return "s3://lab/" if cluster.network.is_flat else f"file://{cluster.folder}/data/outside/"


def s5cmd(*arguments: str) -> subprocess.CompletedProcess[bytes]:
    command = ["s5cmd", "--retry-count=0", f"--endpoint-url=http://{ENDPOINT}", *arguments]
    return subprocess.run(command, capture_output=True)


def look_at(url: str) -> str | None:
    """The object's mark and length, or nothing if it is missing. It waits while the bucket's server is down."""
    if url.startswith("file://"):
        path = Path(url.removeprefix("file://"))
        data = path.read_bytes() if path.exists() else None
    else:
        while (done := s5cmd("cat", url)).returncode and b"not found" not in done.stderr:
            time.sleep(0.2)
        data = None if done.returncode else done.stdout
    return None if data is None else f"{data.strip()[:40].decode(errors='replace')} {len(data)}"


def open_outside(cluster: Cluster) -> None:
    """A bucket is used only where all nodes are on loopback."""
    os.mkdir(folder := f"{cluster.folder}/data/outside")
    if cluster.network.is_flat:
        for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
            del os.environ[name]
        key = "key-of-the-histories"
        os.environ.update(AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=key, AWS_REGION="us-east-1")
        os.environ.update(AWS_ENDPOINT_URL=f"http://{ENDPOINT}", AWS_EC2_METADATA_DISABLED="true")
        argv = ["minio", "server", "--quiet", "--address", ENDPOINT, folder]
        settings = dict(MINIO_ROOT_USER=key, MINIO_ROOT_PASSWORD=key, MINIO_BROWSER="off", MINIO_UPDATE="off")
        cluster.bucket = Process(cluster, "bucket", HUB, argv, HOME=cluster.folder, **settings).start()
        while s5cmd("mb", "s3://lab").returncode:
            time.sleep(0.2)
    for worker in cluster.workers:
        worker.kill()
        worker.argv += ["--outside", prefix(cluster)]
        worker.start()


def bucket_down(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    time.sleep(draw.uniform(5, 20))
    fault = faults.Fault(cluster, "bucket_down", cluster.bucket, draw.random())
    draw.choice([fault.kill, fault.pause])()


def submit(cluster: Cluster, url: str, draw: random.Random) -> tuple[str, int]:
    """A program, whose first attempt may fail, puts one mark into a cluster file and that object. Another reads the object."""
    name, padding = f"export-{cluster.recorder.new_id()}", draw.choice(PADDINGS)
    words = [name, draw.choice([0, 0, 1, 3]), padding, draw.choice([0, 1])]
    argv = [
        sys.executable,
        "-BS",
        f"{HERE}/program.py",
        f"{cluster.folder}/record/runs.jsonl",
        *map(str, words),
    ]
    make = dict(argv=argv, outputs=dict(small=f"/{name}/small", large=url))
    copy = dict(argv=["sh", "-c", "tr -d ' ' <in >out"], inputs={"in": url}, outputs={"out": f"/{name}/copy"})
    with open(path := f"{cluster.folder}/data/{name}.jsonl", "w") as file:
        print(json.dumps(dict(id="make", retries=1, exec=make)), file=file)
        print(json.dumps(dict(id="copy", after=["make"], exec=copy)), file=file)
    assert cluster.insist(f"submit {path} --name {name}")
    return name, padding


def exporter(cluster: Cluster, options: argparse.Namespace, draw: random.Random) -> None:
    """One to three jobs, each submitted after the last, race for one object."""
    url = f"{prefix(cluster)}{cluster.recorder.new_id()}/out"
    sights: list[str | None] = [None]
    id = cluster.recorder.begin("exports", url=url)

    def finish(name: str, padding: int) -> dict[str, object]:
        code = cluster.run(f"--timeout 200 job wait {name}", limit=300).returncode
        at_end = look_at(url)
        small, copy = (cluster.run(f"--timeout 200 fs get /{name}/{it} -").stdout for it in ("small", "copy"))
        lineage = f"select access, path from lineage where job = '{name}' and task = 'make'"
        return dict(
            name=name,
            code=code,
            at_end=at_end,
            own=f"{small} {len(small) + padding}" if small else None,
            copy=f"{copy} {len(copy) + padding}" if copy else None,
            lineage=sorted(cluster.rows(lineage, 300)),
            errors=cluster.rows(
                f"select id, error from tasks where job = '{name}' and error is not null", 300
            ),
        )

    def race() -> list[dict[str, object]]:
        ends = [pool.submit(finish, *submit(cluster, url, draw)) for _ in range(draw.choice([1, 1, 2, 3]))]
        return [it.result() for it in ends]

    with ThreadPoolExecutor(4) as pool:
        racing = pool.submit(race)
        while not racing.done():
            if (seen := look_at(url)) != sights[-1]:
                sights.append(seen)
            time.sleep(0.1)
    cluster.recorder.end(id, jobs=racing.result(), sights=[*sights[1:], look_at(url)])
    if url.startswith("file://"):
        Path(url.removeprefix("file://")).unlink(missing_ok=True)
    else:
        s5cmd("rm", url)
