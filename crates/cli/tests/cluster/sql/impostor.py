"""With $URL, no driver gives its password to a server that has a stranger's certificate, or a worker's."""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import asyncpg
import psycopg

URL, FOLDER = os.environ["URL"], Path(sys.argv[1])
ASK_FOR_PASSWORD = b"R" + struct.pack(">II", 8, 3)


async def ask(url):
    return await (await asyncpg.connect(url)).fetchval("select 1")


def by_asyncpg(url):
    return asyncio.run(ask(url))


def by_psycopg(url):
    return psycopg.connect(url).execute("select 1").fetchone()[0]


def gives_password(driver, pem):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    with socket.create_server(("127.0.0.1", 0)) as mock, ThreadPoolExecutor() as pool:
        mock.settimeout(120)
        pool.submit(driver, URL.replace(f"port={os.environ['PORT']}", f"port={mock.getsockname()[1]}"))
        connection, heard = mock.accept()[0], b""
        connection.recv(8)
        connection.sendall(b"S")
        with contextlib.suppress(OSError), tls.wrap_socket(connection, server_side=True) as session:
            session.recv(4096)
            session.sendall(ASK_FOR_PASSWORD)
            heard = session.recv(4096)
    return heard.startswith(b"p")


def pem_of(role):
    pem = FOLDER / f"{role}.pem"
    fields = tomllib.loads((FOLDER / f"{role}.toml").read_text())
    fields = fields.get("access", fields)
    pem.write_text(fields["certificate"] + fields["key"])
    return pem


stranger = FOLDER / "stranger.pem"
make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=store.tablestack -keyout -".split()
stranger.write_bytes(subprocess.run(make, check=True, capture_output=True).stdout)

for driver in by_asyncpg, by_psycopg:
    assert driver(URL) == 1
    for pem in stranger, pem_of("worker"), pem_of("observer"):
        assert not gives_password(driver, pem), (driver, pem)
assert gives_password(by_asyncpg, pem_of("store")), "the mock is broken"

# As on another machine.
next(FOLDER.glob("*/stores-*.crt")).unlink()
assert by_psycopg(URL) == 1 and not gives_password(by_psycopg, stranger)
with contextlib.suppress(FileNotFoundError):
    sys.exit(f"asyncpg has answered {by_asyncpg(URL)} without the certificate")
