"""A MinIO server, and clusters whose workers reach it. `scripts/test-outside` runs these tests."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
import uuid

import pytest

PROGRAM = os.environ.get("TABLESTACK") or shutil.which("tablestack")
KEY_ID, SECRET = "key-id-of-the-tests", "secret-of-the-tests"


def eventually(holds):
    deadline = time.monotonic() + 120
    while not (value := holds()):
        assert time.monotonic() < deadline, "it has not happened"
        time.sleep(0.05)
    return value


class S3:
    def __init__(self, folder):
        self.folder = folder
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.address = f"127.0.0.1:{free.getsockname()[1]}"
        os.environ.update(AWS_ENDPOINT_URL=f"http://{self.address}", S3_ENDPOINT_URL=f"http://{self.address}")
        self.start()

    def start(self):
        keys = {"MINIO_ROOT_USER": KEY_ID, "MINIO_ROOT_PASSWORD": SECRET, "MINIO_BROWSER": "off"}
        command = ["minio", "server", "--quiet", "--address", self.address, self.folder / "data"]
        environment = os.environ | keys | {"MINIO_UPDATE": "off", "HOME": str(self.folder)}
        self.process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        eventually(lambda: self("ls", check=False).returncode == 0)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def __call__(self, *arguments, check=True, data=None):
        command = ["s5cmd", "--retry-count=0", *map(str, arguments)]
        return subprocess.run(command, input=data, check=check, capture_output=True)

    def put(self, url, data):
        self("pipe", url, data=data)

    def get(self, url):
        found = self("cat", url, check=False)
        return found.stdout if found.returncode == 0 else None


class Cluster:
    def __init__(self, folder, *flags):
        self.folder, self.access = folder, folder / "access.toml"
        self("up", "--dir", folder, "--slots=4", *flags)

    def command(self, *arguments):
        return [PROGRAM, "--cluster", str(self.access), *map(str, arguments)]

    def __call__(self, *arguments, code=0, data=None, env=None):
        ran = subprocess.run(self.command(*arguments), input=data, capture_output=True, timeout=300, env=env)
        assert code in (None, ran.returncode), ran.stderr.decode()
        return (ran.stdout + (b"" if code == 0 else ran.stderr)).decode(errors="replace")

    def run(self, tasks, *flags, verb="run", code=0):
        said = self(verb, "-", "--json", *flags, data="\n".join(map(json.dumps, tasks)).encode(), code=code)
        return json.loads(said) if code == 0 else said

    def sql(self, query):
        return [row.split(",") for row in self("sql", "--format=csv", query).splitlines()[1:]]

    def signal(self, role, number=signal.SIGKILL, count=None):
        nodes = [it for it in json.loads((self.folder / "nodes.json").read_text()) if it["role"] == role]
        for node in nodes[:count]:
            os.kill(node["pid"], number)

    def heal(self):
        self("up", "--dir", self.folder)

    def down(self):
        self("down", "--dir", self.folder)
        shutil.rmtree(self.folder)


@pytest.fixture(scope="session")
def s3(tmp_path_factory):
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "use scripts/test-outside"
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY=SECRET, AWS_REGION="us-east-1")
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    server = S3(tmp_path_factory.mktemp("s3"))
    server("mb", "s3://lab")
    yield server
    server.kill()
    shutil.rmtree(server.folder)


@pytest.fixture(scope="session")
def shared(tmp_path_factory):
    return tmp_path_factory.mktemp("shared")


@pytest.fixture(scope="session")
def cluster(s3, shared, tmp_path_factory):
    prefixes = "--outside=s3://lab/open", f"--outside=file://{shared}"
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "cluster", "--workers=2", *prefixes)
    yield cluster
    cluster.down()


@pytest.fixture
def bare(s3, tmp_path):
    """It has no workers."""
    cluster = Cluster(tmp_path / "bare", "--workers=0", "--stores=1")
    yield cluster
    cluster.down()


class Folder:
    """A prefix of the bucket, or a folder of the shared disk."""

    def __init__(self, s3, url, path):
        self.s3, self.url, self.path = s3, url, path

    def __truediv__(self, name):
        return f"{self.url}/{name}"

    def put(self, name, data):
        if not self.path:
            return self.s3.put(self / name, data)
        (self.path / name).parent.mkdir(parents=True, exist_ok=True)
        (self.path / name).write_bytes(data)

    def get(self, name):
        if not self.path:
            return self.s3.get(self / name)
        return (self.path / name).read_bytes() if (self.path / name).exists() else None


@pytest.fixture
def bucket(s3):
    return Folder(s3, f"s3://lab/open/{uuid.uuid4().hex}", None)


@pytest.fixture
def disk(s3, shared):
    (path := shared / uuid.uuid4().hex).mkdir()
    yield Folder(s3, f"file://{path}", path)
    shutil.rmtree(path)


@pytest.fixture(params=["bucket", "disk"])
def place(request):
    return request.getfixturevalue(request.param)


def pytest_terminal_summary(terminalreporter):
    """`scripts/test` repeats these lines at its end."""
    for report in terminalreporter.stats.get("skipped", []):
        line = f"NOT TESTED: {report.nodeid} {report.longrepr[-1].removeprefix('Skipped: ')}"
        terminalreporter.write_line(line)
        with open(os.environ.get("UNTESTED", os.devnull), "a") as untested:
            print(line, file=untested)
