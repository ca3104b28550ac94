"""What the Python scripts of the known issues share.

A script exits with 1 if its bug shows, with 0 if not, and with 2 if its set-up fails or it raises.
"""

import contextlib
import errno
import os
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import zlib
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("TABLESTACK", "target/debug/tablestack"))
CONTROL = bool(os.environ.get("CONTROL"))


def _set_up_failed(kind, error, trace):
    traceback.print_exception(error)
    print(f"set-up failed: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _set_up_failed


def conclude(is_wrong, seen):
    print(seen)
    sys.exit(int(is_wrong))


def run(*words, text="", **more):
    return subprocess.run([BINARY, *words], input=text, capture_output=True, text=True, timeout=60, **more)


@contextlib.contextmanager
def cluster_folder():
    """A folder for `tablestack up`, whose cluster is the default one, and is stopped and removed afterwards."""
    folder = tempfile.mkdtemp()
    os.environ["TABLESTACK_CLUSTER"] = f"{folder}/access.toml"
    try:
        yield folder
    finally:
        run("down", "--dir", folder)
        shutil.rmtree(folder)


@contextlib.contextmanager
def mount(cluster, *flags):
    folder = Path(tempfile.mkdtemp())
    command = [cluster.program, "--cluster", cluster.access_file, "mount", folder, *flags]
    process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    try:
        assert any(time.sleep(0.05) or os.path.ismount(folder) for _ in range(400)), "cannot mount"
        yield folder
    finally:
        subprocess.run(["fusermount3", "-uz", folder], stderr=subprocess.DEVNULL)
        process.kill()
        process.wait()
        folder.rmdir()


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


# The stores' protocol by hand, for clients that lie. See crates/db/wire/src/frames.rs.


def dialer(access_file, newest=ssl.TLSVersion.MAXIMUM_SUPPORTED):
    """Returns a function that connects to a store's port with this credential."""
    access = tomllib.loads(Path(access_file).read_text())
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.maximum_version = newest
    tls.load_verify_locations(cadata=access["authority"])
    with tempfile.NamedTemporaryFile("w") as pem:
        print(access["certificate"] + access["key"], file=pem, flush=True)
        tls.load_cert_chain(pem.name)
    tls.set_alpn_protocols([f"tablestack/{version}" for version in range(8, 30)])
    return lambda port: tls.wrap_socket(
        socket.create_connection(("127.0.0.1", port), 20), server_hostname="store.tablestack"
    )


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


def request(id, ask):
    """The frame of a request with an empty stamp."""
    body = number(id) + b"\0\0\0" + ask
    return struct.pack("<II", len(body), zlib.crc32(body)) + body


def read(partition, service, procedure, arguments=b"", wait_ms=0):
    invocation = bytes([0, service, procedure]) + arguments
    return b"\1" + number(partition) + number(len(invocation)) + invocation + number(wait_ms)


def next_frame(file):
    return file.read(struct.unpack("<II", file.read(8))[0])
