"""The only store stops, and a mock with a certificate of its own takes its SQL port and asks for the password. asyncpg, with
the URL of `sql --url`, must not give it. The URL for node-postgres has `sslmode=no-verify`; that driver is not run.
In the control the driver is psycopg, which binds the channel.
"""

import contextlib
import socket
import ssl
import struct
import subprocess
import sys
from urllib.parse import parse_qs, urlsplit

from lab import CONTROL, main

ASYNCPG = [
    "/usr/bin/python3",
    "-c",
    "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1]))",
]
PSYCOPG = [sys.executable, "-c", "import psycopg, sys; psycopg.connect(sys.argv[1])"]
ASK_FOR_PASSWORD = b"R" + struct.pack(">II", 8, 3)


def test(lab):
    subprocess.run(["/usr/bin/python3", "-c", "import asyncpg"], check=True)
    lab.up("--stores=1", "--replicas=1", workers=0, partitions=1)
    url = lab.run("sql", "--url").strip()
    password, port = urlsplit(url).password, int(parse_qs(urlsplit(url).query)["port"][0])
    lab.run("down", "--dir", lab.home)

    key, certificate = lab.folder / "mock.key", lab.folder / "mock.pem"
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=mock".split()
    subprocess.run([*make, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)

    with socket.create_server(("127.0.0.1", port)) as mock:
        mock.settimeout(60)
        lab.start(*(PSYCOPG if CONTROL else ASYNCPG), url, stderr=subprocess.DEVNULL)
        connection, heard = mock.accept()[0], b""
        connection.recv(8)
        connection.sendall(b"S")
        with contextlib.suppress(OSError), tls.wrap_socket(connection, server_side=True) as session:
            session.recv(4096)
            session.sendall(ASK_FOR_PASSWORD)
            heard = session.recv(4096)
    is_leaked = password.encode() in heard
    return not is_leaked, f"the mock {'was' if is_leaked else 'was not'} given the password"


main(test)
