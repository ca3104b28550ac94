"""The stores' protocol by hand, for clients that lie. See crates/db/wire/src/frames.rs."""

import contextlib
import re
import socket
import ssl
import struct
import tomllib
import zlib

from .cluster import PEER_PORT

SCHEDULER = 1
EXCHANGE, READ_MAIL, READ_SECTION, LIST_TASKS = 0, 5, 6, 8
STATUS = b"\3\0"


def number(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)


def numbers(*values):
    """SQL shows the largest as negative."""
    return b"".join(number(value % 2**64) for value in values)


def sized(value):
    return number(len(value)) + value


def request(ask, id=1):
    """Its frame, with an empty stamp."""
    body = numbers(id, 0, 0, 0) + ask
    return struct.pack("<II", len(body), zlib.crc32(body)) + body


def call(partition, procedure, arguments, proof):
    return (
        numbers(0, partition, False) + sized(proof) + sized(procedure_of(procedure) + arguments) + sized(b"")
    )


def read(partition, procedure, arguments):
    return numbers(1, partition) + sized(procedure_of(procedure) + arguments) + number(0)


def procedure_of(procedure):
    return bytes([0, SCHEDULER, procedure])


def fetch(partition, term, offset, size, checksum):
    return numbers(2, partition, 1, term, 0, offset, size, checksum)


def current_format(cluster):
    return int(re.search(r"format (\d+)", cluster.run("--version").stdout)[1])


def address_of(cluster, store):
    return cluster.host, PEER_PORT + cluster.stores.index(store) + 1


class Dialer(contextlib.ExitStack):
    """Makes connections with a credential, and closes them in the end."""

    def __init__(self, cluster, access, format=None):
        super().__init__()
        self.cluster, self.tls = cluster, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        credential, pem = tomllib.loads(access.read_text()), access.with_suffix(".pem")
        pem.write_text(credential["certificate"] + credential["key"])
        self.tls.load_verify_locations(cadata=credential["authority"])
        self.tls.load_cert_chain(pem)
        self.tls.set_alpn_protocols([f"tablestack/{format or current_format(cluster)}"])

    def dial(self, store):
        plain = socket.create_connection(address_of(self.cluster, store), 60)
        return self.enter_context(self.tls.wrap_socket(plain, server_hostname="store.tablestack"))

    def ask(self, store, ask):
        """The bytes of the answer, in which a refusal has its words."""
        with self.dial(store) as line, line.makefile("rb") as file:
            assert next_frame(file) == b"\0", "the store has not let it in"
            line.sendall(request(ask))
            return next_frame(file)


def is_granted(answer):
    """After the stamp come the kind of frame, the request's id, and then 0 for `Ok`."""
    return re.match(rb"(?s)(?:[\x80-\xff]*[\x00-\x7f]){3}\x00\x01([\x00\x01])", answer)[1] == b"\0"


def next_frame(file):
    return file.read(struct.unpack("<II", file.read(8))[0])
