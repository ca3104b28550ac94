"""Times S3 transfers against s5cmd. Run it as `scripts/test-outside` runs its tests:

    unshare --net sh -c 'ip link set lo up && python bench/outside.py target/release/tablestack'

It needs `minio` and `s5cmd` on the PATH, and room for eight times the object in $TMPDIR.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

MIB, TASKS = 512, 1000
ADDRESS = "127.0.0.1:9000"


def run(*command: object, data: bytes | None = None) -> float:
    began = time.monotonic()
    subprocess.run(list(map(str, command)), input=data, check=True, capture_output=True)
    return time.monotonic() - began


def cpu_ms(pid: int) -> int:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()
    return 10 * (int(fields[11]) + int(fields[12]))


def measure(program: str, folder: Path) -> None:
    (folder / "large").write_bytes(os.urandom(1 << 20) * MIB)
    nodes = json.loads((folder / "c/nodes.json").read_text())
    [worker] = [node["pid"] for node in nodes if node["role"] == "worker"]
    for turn in range(3):
        url = "s3://lab/large"
        copies = {
            "s5cmd up": ("s5cmd", "cp", folder / "large", url),
            "s5cmd down": ("s5cmd", "cp", url, folder / "copy"),
            "fs put, local": (program, "fs", "put", "-f", folder / "large", "/large"),
            "fs put, s3": (program, "fs", "put", "-f", url, "/large"),
            "fs get, s3": (program, "fs", "get", "/large", url),
            "input": (program, "exec", f"--input=in={url}", "--", "true"),
        }
        print(
            turn, {what: f"{MIB / run(*command):.0f} MiB/s" for what, command in copies.items()}, flush=True
        )
    print(
        Path(f"/proc/{worker}/status").read_text().split("VmHWM:")[1].split("\n")[0], "at most in the worker"
    )
    for number in range(TASKS):
        (folder / f"small/{number}").mkdir(parents=True)
        (folder / f"small/{number}/in").write_bytes(os.urandom(1000))
        (folder / f"small/{number}.in").write_bytes(os.urandom(1000))
    run("s5cmd", "cp", f"{folder}/small/", "s3://lab/small/")
    for flags in [], ["--input=in=s3://lab/small/{}.in"], ["--input=in=s3://lab/small/{}/in"]:
        before = [cpu_ms(node["pid"]) for node in nodes]
        seconds = run(program, "exec", f"--array=0-{TASKS - 1}", *flags, "--", "true")
        used = {it["name"]: (cpu_ms(it["pid"]) - had) / TASKS for it, had in zip(nodes, before, strict=True)}
        print(flags, f"{seconds:.1f} s; ms of CPU a task:", used, flush=True)


def main(program: str, folder: Path) -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "it needs a namespace with only loopback"
    for names, value in [
        ("AWS_ACCESS_KEY_ID MINIO_ROOT_USER", "benchmark"),
        ("AWS_SECRET_ACCESS_KEY MINIO_ROOT_PASSWORD", "benchmark-secret"),
        ("AWS_ENDPOINT_URL S3_ENDPOINT_URL", f"http://{ADDRESS}"),
        ("AWS_REGION", "us-east-1"),
        ("MINIO_UPDATE MINIO_BROWSER", "off"),
        ("TABLESTACK_CLUSTER", str(folder / "c/access.toml")),
    ]:
        os.environ.update(dict.fromkeys(names.split(), value))
    server = subprocess.Popen(["minio", "server", "--quiet", "--address", ADDRESS, folder / "s3"])
    try:
        run("s5cmd", "mb", "s3://lab")
        run(
            program,
            "up",
            "--dir",
            folder / "c",
            "--stores=1",
            "--workers=1",
            "--slots=8",
            "--outside=s3://lab",
        )
        measure(program, folder)
    finally:
        server.kill()
        run(program, "down", "--dir", folder / "c")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(sys.argv[1], Path(temporary))
