"""How `object-stores` starts each system, and saves and reads a file on it. Only Tablestack has TLS."""

import hashlib
import hmac
import http.client
import json
import os
import random
import secrets
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TABLESTACK = Path(
    os.environ.get("TABLESTACK", Path(__file__).parent / "../target/release/tablestack")
).resolve()
AT_A_TIME = 32


def run(*command: object, stdin: bytes = b"") -> bytes:
    return subprocess.run(
        [str(word) for word in command], input=stdin, capture_output=True, check=True
    ).stdout


def patiently(step: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while True:
        try:
            step()
        except (OSError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)
        else:
            return


class System:
    """Three nodes, each of which keeps all its data in `data` on a disk of its own."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.disks = [folder / f"disk-{number}" for number in range(3)]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.links = threading.local()

    def start(self, is_new: bool) -> None:
        raise NotImplementedError

    def put(self, name: str, content: bytes) -> None:
        raise NotImplementedError

    def get(self, name: str) -> bytes:
        raise NotImplementedError

    def pids(self) -> list[int]:
        return [process.pid for process in self.processes]

    def spawn(self, *command: object, **environment: str) -> None:
        with (self.folder / "log").open("ab") as log:
            words, environment = [str(word) for word in command], os.environ | environment
            self.processes.append(
                subprocess.Popen(words, stdout=log, stderr=log, env=environment, cwd=self.folder)
            )

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.processes.clear()

    def cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids()]
        return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")

    def run_job(self, job: Path) -> None:
        """Saves the job's files, and reads each that is read just once, as if cached. It renames and deletes nothing."""
        tasks = [json.loads(line).get("sim", {}) for line in job.read_text().splitlines()]
        sizes = {
            write["path"]: write["bytes"]
            for task in tasks
            for write in task.get("writes", [])
            if write["bytes"]
        }
        reads = {path for task in tasks for path in task.get("reads", []) if path in sizes}

        def content(path: str) -> bytes:
            noise = random.Random(path)
            return b"".join(
                noise.randbytes(min(sizes[path] - at, 1 << 20)) for at in range(0, sizes[path], 1 << 20)
            )

        with ThreadPoolExecutor(AT_A_TIME) as pool:
            list(pool.map(lambda path: self.put(path[1:], content(path)), sizes))
            assert all(pool.map(lambda path: self.get(path[1:]) == content(path), reads))

    def request(self, address: str, method: str, path: str, body: bytes, headers: dict[str, str]) -> bytes:
        link: http.client.HTTPConnection = vars(self.links).setdefault(
            address, http.client.HTTPConnection(address, timeout=120)
        )
        try:
            link.request(method, path, body or None, headers)
            answer = link.getresponse()
            content = answer.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            raise OSError(error) from error
        if answer.status >= http.client.MULTIPLE_CHOICES:
            raise OSError(f"{method} {path}: {answer.status} {content[:300]!r}")
        return content


class Tablestack(System):
    """Three stores, which hold the bytes. They also schedule the job, pass its mail, and rename and delete its files."""

    def command(self, *words: object, stdin: bytes = b"") -> bytes:
        return run(TABLESTACK, "--cluster", self.folder / "cluster/access.toml", *words, stdin=stdin)

    def start(self, is_new: bool) -> None:
        home = self.folder / "cluster"
        if is_new:
            run(TABLESTACK, "up", "--dir", home, "--workers=8")
            run(TABLESTACK, "down", "--dir", home)
        for number, disk in enumerate(self.disks, 1):
            if is_new:
                shutil.move(home / f"store-{number}", disk / "data")
                (home / f"store-{number}").symlink_to(disk / "data")
            (disk / "data").mkdir(exist_ok=True)
        run(TABLESTACK, "up", "--dir", home)

    def pids(self) -> list[int]:
        nodes = json.loads((self.folder / "cluster/nodes.json").read_text())
        return [node["pid"] for node in nodes if node["role"] == "store"]

    def kill(self) -> None:
        run(TABLESTACK, "down", "--dir", self.folder / "cluster")

    def run_job(self, job: Path) -> None:
        self.command("run", job, "--name=bytes")

    def put(self, name: str, content: bytes) -> None:
        self.command("fs", "put", "-", f"/{name}", stdin=content)

    def get(self, name: str) -> bytes:
        return self.command("fs", "get", f"/{name}", "-")


class SeaweedFS(System):
    """Three copies, with `fsync=true`. There is no filer, so the client keeps the files' names."""

    MASTER = "127.0.0.1:9333"

    def start(self, is_new: bool) -> None:
        if is_new:
            self.ids: dict[str, str] = {}
        here = ["-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
        self.spawn("weed", "master", *here, "-telemetry=false", "-peers=none", f"-mdir={self.folder}")
        for number, disk in enumerate(self.disks):
            (disk / "data").mkdir(exist_ok=True)
            flags = [
                f"-port={8080 + number}",
                f"-dir={disk}/data",
                "-max=20",
                "-fileSizeLimitMB=4096",
                f"-master={self.MASTER}",
            ]
            self.spawn("weed", "volume", *here, *flags)
        # The master refuses some calls until it has warmed up.
        time.sleep(25)

    def put(self, name: str, content: bytes) -> None:
        place = json.loads(self.request(self.MASTER, "GET", "/dir/assign?replication=002", b"", {}))
        self.request(place["url"], "PUT", f"/{place['fid']}?fsync=true", content, {})
        self.ids[name] = place["fid"]

    def get(self, name: str) -> bytes:
        ports = random.sample(range(8080, 8083), 3)
        while True:
            try:
                return self.request(f"127.0.0.1:{ports.pop()}", "GET", f"/{self.ids[name]}", b"", {})
            except OSError:
                if not ports:
                    raise


class S3(System):
    """The payloads are not signed, which spares the server a hash."""

    address = ""
    key, secret = f"GK{secrets.token_hex(12)}", secrets.token_hex(32)

    def signed(self, method: str, path: str, body: bytes = b"") -> bytes:
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self.address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        lines = [method, path, "", *(f"{name}:{value}" for name, value in headers.items()), "", names]
        digest = hashlib.sha256("\n".join([*lines, "UNSIGNED-PAYLOAD"]).encode()).hexdigest()
        mac = f"AWS4{self.secret}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}"]:
            mac = hmac.digest(mac, part.encode(), "sha256")
        proof = (
            f"AWS4-HMAC-SHA256 Credential={self.key}/{scope}, SignedHeaders={names}, Signature={mac.hex()}"
        )
        return self.request(self.address, method, path, body, headers | {"authorization": proof})

    def put(self, name: str, content: bytes) -> None:
        self.signed("PUT", f"/bench/{name}", content)

    def get(self, name: str) -> bytes:
        return self.signed("GET", f"/bench/{name}")


class MinIO(S3):
    """Erasure coding of 4+2, with two folders on each node."""

    # In a container MinIO takes no peer at 127.0.0.1, so the loopback device gets another address.
    HOST = "10.99.0.1"
    address = f"{HOST}:9002"

    def start(self, is_new: bool) -> None:
        run("ip", "address", "replace", f"{self.HOST}/32", "dev", "lo")
        drives = [
            f"http://{self.HOST}:{9000 + n}{disk}/data/{half}"
            for n, disk in enumerate(self.disks)
            for half in "ab"
        ]
        settings = {"ROOT_USER": self.key, "ROOT_PASSWORD": self.secret, "STORAGE_CLASS_STANDARD": "EC:2"}
        settings |= {"UPDATE": "off", "BROWSER": "off", "CI_CD": "1"}
        environment = {f"MINIO_{name}": value for name, value in settings.items()} | {
            "HOME": str(self.folder)
        }
        for number in range(3):
            self.spawn("minio", "server", f"--address={self.HOST}:{9000 + number}", *drives, **environment)
        if is_new:
            patiently(lambda: self.signed("PUT", "/bench"))
        patiently(lambda: self.put("ready", b"ready"))
        # Until all nodes have joined, a file would get fewer pieces.
        time.sleep(10)


class Garage(S3):
    """Three copies, with fsync of data and metadata, and no compression."""

    address = "127.0.0.1:3912"

    def command(self, *words: object, node: int = 2) -> str:
        return run("garage", "-c", self.folder / f"{node}.toml", *words).decode().strip()

    def start(self, is_new: bool) -> None:
        for node, disk in enumerate(self.disks):
            settings = f"""
                metadata_dir = "{disk}/data/meta"
                data_dir = "{disk}/data/blocks"
                replication_factor = 3
                data_fsync = true
                metadata_fsync = true
                compression_level = "none"
                rpc_bind_addr = "127.0.0.1:390{node}"
                rpc_public_addr = "127.0.0.1:390{node}"
                rpc_secret = "{self.secret}"
                [s3_api]
                s3_region = "us-east-1"
                api_bind_addr = "127.0.0.1:391{node}"
            """
            (self.folder / f"{node}.toml").write_text(settings)
            self.spawn("garage", "-c", self.folder / f"{node}.toml", "server", RUST_LOG="warn")
        for node in (2, 1, 0):
            self.join(node, is_new)
        if is_new:
            self.command("layout", "apply", "--version", 1)
            patiently(lambda: self.command("bucket", "create", "bench"))
            self.command("key", "import", "--yes", self.key, self.secret)
            self.command("bucket", "allow", "--read", "--write", "bench", "--key", self.key)
            patiently(lambda: self.put("ready", b"ready"))

    def join(self, node: int, is_new: bool) -> None:
        patiently(lambda: self.command("status", node=node))
        name = self.command("node", "id", "-q", node=node)
        self.command("node", "connect", name)
        if is_new:
            patiently(
                lambda: self.command("layout", "assign", "-z", node, "-c", "8G", name.partition("@")[0])
            )


SYSTEMS: dict[str, type[System]] = {
    "tablestack": Tablestack,
    "seaweedfs": SeaweedFS,
    "minio": MinIO,
    "garage": Garage,
}
