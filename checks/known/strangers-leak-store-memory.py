"""What a peer with no credential costs a store must be bounded, and come back when it leaves (docs/security.md, docs/guarantees.md).
For 75 s it begins logins at the SQL port, each under another made-up user, and hangs up. With `control` they all name the same user.
usage: python strangers-leak-store-memory.py [control]"""

import json
import multiprocessing
import os
import socket
import ssl
import struct
import sys
import time

from common import cluster_folder, run

os.environ.update(MIMALLOC_ALLOW_THP="0")  # Huge pages would blur the measure.
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
message = lambda kind, body: kind + struct.pack(">I", 4 + len(body)) + body


def stranger(port, seconds):
    end, count = time.time() + seconds, 0
    while time.time() < end:
        user, first = (
            b"observer-" + (b"0" * 16 if sys.argv[1:] else os.urandom(8).hex().encode()),
            b"n,,n=,r=abc",
        )
        try:
            plain = socket.create_connection(("127.0.0.1", port), 5)
            plain.setsockopt(6, socket.TCP_NODELAY, 1)
            plain.sendall(struct.pack(">II", 8, 80877103))
            plain.recv(1)
            with tls.wrap_socket(plain) as line:
                line.sendall(
                    message(b"", struct.pack(">I", 3 << 16) + b"user\0" + user + b"\0\0")
                    + message(b"p", b"SCRAM-SHA-256\0" + struct.pack(">I", len(first)) + first)
                    + message(b"p", b"wrong")
                )
                while line.recv(999):
                    pass
        except OSError:
            pass
        count += 1
    return count


def main(folder):
    if run("up", "--dir", folder, "--stores", "1", "--workers", "1", "--replica-threads", "1").returncode:
        return print("set-up failed") or 2
    store = json.load(open(f"{folder}/nodes.json"))[0]

    def after(seconds):
        with multiprocessing.Pool(3) as pool:
            count = sum(pool.starmap(stranger, [(store["ports"][1], seconds)] * 3))
        time.sleep(12)  # The allocator gives back what is free.
        return count, next(
            int(line.split()[1])
            for line in open(f"/proc/{store['pid']}/status")
            if line.startswith("RssAnon")
        ) << 10

    (_, before), (count, now) = after(5), after(75)
    if count < 10_000:
        return print(f"set-up failed: {count} logins are too few to tell") or 2
    print(
        f"{count} failed logins left the store with {now >> 20} MiB, from {before >> 20}: {(now - before) // count} bytes each, kept after the stranger has gone"
    )
    return int(now - before > 250 * count)


with cluster_folder() as folder:
    sys.exit(main(folder))
