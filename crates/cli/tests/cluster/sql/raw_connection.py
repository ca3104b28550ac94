"""A connection without a driver to the SQL port on $PORT. $URL has the password."""

import hashlib
import hmac
import os
import socket
import ssl
import struct
from base64 import b64decode, b64encode

USER, PASSWORD = os.environ["URL"].removeprefix("postgresql://").split("@")[0].encode().split(b":")
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE
TLS.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF


def number(value):
    return struct.pack("!i", value)


def message(kind, body):
    return kind + number(4 + len(body)) + body


STARTUP = number(3 << 16) + b"user\0" + USER + b"\0\0"
NONCE = b"n=,r=nonce"
MECHANISM = b"SCRAM-SHA-256\0" + number(3 + len(NONCE)) + b"n,," + NONCE


class Connection:
    def __init__(self, stage):
        self.socket = socket.create_connection(("127.0.0.1", int(os.environ["PORT"])), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(message(b"", number(80877103)))
        assert self.socket.recv(1) == b"S"
        self.socket = TLS.wrap_socket(self.socket, suppress_ragged_eofs=False)
        self.answers = self.socket.makefile("rb")
        if stage != "startup":
            self.ask(message(b"", STARTUP), until=b"R")
        if stage in ("proof", "session"):
            challenge = self.ask(message(b"p", MECHANISM), until=b"R")[4:]
        if stage == "session":
            self.ask(message(b"p", proof(challenge)), until=b"Z")

    def ask(self, sent, until):
        self.socket.sendall(sent)
        while header := self.answers.read(5):
            body = self.answers.read(int.from_bytes(header[1:], "big") - 4)
            if header[:1] == b"K":
                self.key = body
            if header[:1] == until:
                return body
            assert header[:1] != b"E", (sent, body)
        raise AssertionError(f"no answer to {sent}")


def proof(challenge):
    fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
    salted = hashlib.pbkdf2_hmac("sha256", PASSWORD, b64decode(fields[b"s"]), int(fields[b"i"]))
    key, last = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + fields[b"r"]
    signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([NONCE, challenge, last]), "sha256")
    return last + b",p=" + b64encode(bytes(a ^ b for a, b in zip(key, signature)))
