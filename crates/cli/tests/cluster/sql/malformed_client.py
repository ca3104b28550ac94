"""Sends malformed messages to the SQL port on $PORT, at each stage of a connection. $URL has the password."""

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


def number(value):
    return struct.pack("!i", value)


def message(kind, body):
    return kind + number(4 + len(body)) + body


STARTUP = number(3 << 16) + b"user\0" + USER + b"\0\0"
CANCEL = number(80877102) + number(1) + number(2)
NONCE = b"n=,r=nonce"
MECHANISM = b"SCRAM-SHA-256\0" + number(3 + len(NONCE)) + b"n,," + NONCE
PARSE = b"\0select $1\0" + b"\0\1" + number(25)
BIND = b"\0\0" + b"\0\1\0\0" + b"\0\1" + number(1) + b"x" + b"\0\0"
SESSION = {b"Q": b"select 1\0", b"P": PARSE, b"B": BIND, b"D": b"P\0", b"E": b"\0" + number(0), b"C": b"P\0", b"S": b""}


class Connection:
    def __init__(self, stage):
        self.socket = socket.create_connection(("127.0.0.1", int(os.environ["PORT"])), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(message(b"", number(80877103)))
        assert self.socket.recv(1) == b"S"
        self.socket = TLS.wrap_socket(self.socket)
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


def refused(stage, sent):
    connection = Connection(stage)
    error = connection.ask(sent, until=b"E")
    assert b"SFATAL\0" in error and b"C08P01\0" in error, (stage, sent, error)
    assert connection.answers.read() == b"", (stage, sent)


def spoiled(kind, body):
    """The message with a byte too many, and cut short at each of its bytes."""
    return [message(kind, body + b"\0")] + [message(kind, body[:length]) for length in range(len(body))]


sound = b"".join(message(kind, body) for kind, body in SESSION.items() if kind != b"Q")
assert Connection("session").ask(sound, until=b"D") == b"\0\1" + number(1) + b"x"

# Whoever sends anything but a proof is sent away at once, and has never had one of the 100 sessions.
strangers = [Connection("proof") for _ in range(3)]
for stranger, kind in zip(strangers, [b"H", b"S", b"X"]):
    stranger.socket.sendall(message(kind, b"") + message(b"p", b"c=biws"))
    assert (b"C08P01\0" in stranger.answers.read()) == (kind != b"X"), kind

for length in [0, 1, 2, 3, -1, 2**21]:
    refused("startup", number(length) + STARTUP)
for sent in spoiled(b"", STARTUP) + spoiled(b"", CANCEL)[1:]:
    refused("startup", sent)
for stage in ["mechanism", "proof", "session"]:
    for kind in [b"p", b"P", b"B", b"d"]:
        for length in [0, 3, -1, 2**21]:
            refused(stage, kind + number(length))
    for kind in [b"P", b"B", b"d", b"?"]:
        refused(stage, message(kind, b""))
for sent in spoiled(b"p", MECHANISM) + [message(b"p", b"SCRAM-SHA-256\0" + number(-2))]:
    refused("mechanism", sent)
for kind, body in SESSION.items():
    for sent in spoiled(kind, body):
        # What a message lacks must not be taken from the next.
        refused("session", sent + message(b"Q", SESSION[b"Q"]))
