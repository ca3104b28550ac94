"""Sends malformed messages to the SQL port, at each stage of a connection."""

from raw_connection import MECHANISM, STARTUP, Connection, message, number

CANCEL = number(80877102) + number(1) + number(2)
PARSE = b"\0select $1\0" + b"\0\1" + number(25)
BIND = b"\0\0" + b"\0\1\0\0" + b"\0\1" + number(1) + b"x" + b"\0\0"
SESSION = {b"Q": b"select 1\0", b"P": PARSE, b"B": BIND, b"D": b"P\0", b"E": b"\0" + number(0), b"C": b"P\0", b"S": b""}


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
