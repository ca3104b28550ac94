"""Once the connection of a request to cancel has ended, the request has been dealt with."""

import select

from raw_connection import Connection, message, number

session = Connection("session")


def cancel():
    request = Connection("startup")
    request.socket.sendall(message(b"", number(80877102) + session.key))
    # This raises unless TLS ends with a close_notify.
    assert request.answers.read() == b""


for _ in range(300):
    cancel()
    session.ask(message(b"Q", b"select count(*) from jobs\0"), until=b"Z")

session.socket.sendall(message(b"Q", b"select sum(value) from generate_series(1, 1000000000000)\0"))
while not select.select([session.socket], [], [], 0.05)[0]:
    cancel()
assert b"user's request" in session.ask(b"", until=b"E")
