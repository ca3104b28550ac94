"""The hub routes all traffic, so it can do what a hostile network would: read, change, replay, and call as a stranger."""

import contextlib
import http.client
import re
import socket
import ssl
import struct
import subprocess
import threading
import time
import urllib.parse
from collections import defaultdict

import faults
import psycopg
from cluster import HTTP_PORT, LAPTOP, PORT, SQL_PORT, ip

ALL_PROTOCOLS = 3
# What the clients put into files, letters, paths and queries. Each is too long to be met by chance.
SECRETS = [rb"h\d+p\d+-\d+\|\d+\|", rb"/archive/", rb"receipts", rb"from mailboxes", rb"program\.py"]
BAIT = b"this is sent in the clear"


@contextlib.contextmanager
def tap(link, take):
    """Gives `take` the frames of that link, or with none those of all links, as far as it keeps up."""
    over = threading.Event()

    def listen():
        while not over.is_set():
            with contextlib.suppress(TimeoutError):
                take(packets.recv(1 << 17))

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as packets:
        packets.settimeout(0.2)
        if link:
            packets.bind((link, ALL_PROTOCOLS))
        (listener := threading.Thread(target=listen)).start()
        yield
        time.sleep(0.5)
        over.set()
        listener.join()


def read(cluster, url, draw):
    """A store restarts with an empty folder meanwhile, so that logins and copies of replicas pass too."""
    password = re.escape(urllib.parse.unquote(urllib.parse.urlsplit(url).password)).encode()
    patterns, found, sizes = [re.compile(it) for it in (*SECRETS, password, BAIT)], set(), []

    def search(frame):
        sizes.append(len(frame))
        found.update(it.pattern.decode() for it in patterns if it.search(frame))

    with tap(None, search), socket.socket(type=socket.SOCK_DGRAM) as bait:
        faults.inflict(cluster, ["empty_disk"], draw)
        for _ in range(100):
            bait.sendto(BAIT, (ip(LAPTOP), 9))
            time.sleep(0.2)
    cluster.expect("wiretap", "what could be read", sorted(found), [BAIT.decode()], bytes=sum(sizes))


def change(cluster, draw):
    """One packet in 300 gets a wrong byte. A veth checks no checksum, so it arrives. All other checks see to the rest."""
    ports = f"{{ {PORT}, {SQL_PORT} }}"
    with faults.round_of(cluster, ["tamper"]):
        for place in (0, 3, 30):  # In a TLS record's type, its length, and its body.
            matches = [
                f"tcp {end} {ports} meta length > 100 numgen random mod 300 == 0"
                for end in ("sport", "dport")
            ]
            cluster.network.drop(
                "tamper", matches, f"@th,{(32 + place) * 8},8 set {draw.randrange(256)} counter"
            )
            time.sleep(7)
            rules = subprocess.check_output(["nft", "list", "ruleset"], text=True)
            count = sum(map(int, re.findall(r"packets (\d+)", rules)))
            cluster.expect("coverage", "whether any packet was changed", count > 0, True, count=count)
        cluster.network.drop("tamper", [])


def is_closed(connection):
    """Whether the other side ends it soon, whatever it sends first."""
    try:
        while connection.recv(1 << 16):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def replay(cluster):
    """All that one `mail send` has sent is sent again."""
    streams = defaultdict(dict)

    def keep(frame):
        packet = frame[14:]
        if frame[12:14] == b"\x08\0" and packet[9] == socket.IPPROTO_TCP:
            source, port, place = struct.unpack_from("!HHI", packet, 20)
            if port == PORT and (payload := packet[20 + (packet[32] >> 4) * 4 :]):
                streams[socket.inet_ntoa(packet[16:20]), source][place] = payload

    with tap(f"v{LAPTOP}", keep):
        cluster.expect_exit("no-error", "mail send pair-replayed once", 0, machine=LAPTOP)
    cluster.expect("coverage", "whether a connection was recorded", bool(streams), True)
    cluster.insist("mail rm pair-replayed")
    for (address, _), payloads in streams.items():
        with socket.create_connection((address, PORT), 20) as connection:
            with contextlib.suppress(OSError):
                for payload in payloads.values():
                    connection.sendall(payload)
                    time.sleep(0.1)
            cluster.expect("wiretap", "whether a replayed connection is closed", is_closed(connection), True)
    again = cluster.run("mail receive pair-replayed --peek").stdout
    cluster.expect("wiretap", "what a replay has delivered", again, "")


def call_as_stranger(cluster, url, address):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    for method, path in [("GET", it) for it in ("/health", "/", "/metrics", "/sql")] + [("POST", "/sql")]:
        with contextlib.closing(
            http.client.HTTPSConnection(address, HTTP_PORT, timeout=30, context=tls)
        ) as web:
            web.request(method, path, "select * from files" if method == "POST" else None)
            answer, allowed = web.getresponse(), [200] if path in ("/health", "/") else [401, 403]
            cluster.expect("stranger", f"the status of {method} {path}", answer.status, *allowed)
            if path == "/":
                with open(cluster.binary, "rb") as file:
                    is_fixed = answer.read() in file.read()
                cluster.expect("stranger", "whether the dashboard's page is a constant", is_fixed, True)
    for flags in (dict(password="guess"), dict(sslmode="disable")):
        is_in = False
        with contextlib.suppress(psycopg.OperationalError):
            is_in = bool(psycopg.connect(url, host=address, port=SQL_PORT, **flags))
        cluster.expect("stranger", f"whether SQL lets in {flags}", is_in, False)
    answer = b""
    tls.set_alpn_protocols([f"tablestack/{version}" for version in range(8, 30)])
    with contextlib.suppress(OSError), tls.wrap_socket(socket.create_connection((address, PORT), 20)) as own:
        own.sendall(bytes(64))
        answer = own.recv(100)
    cluster.expect("stranger", "the answer of a store's own port", answer.hex(), "")
    tls.maximum_version, reason = ssl.TLSVersion.TLSv1_2, None
    try:
        tls.wrap_socket(socket.create_connection((address, PORT), 20)).close()
    except OSError as error:
        reason = getattr(error, "reason", None)
    cluster.expect("stranger", "the answer to TLS 1.2", reason, "TLSV1_ALERT_PROTOCOL_VERSION")


def wiretap(cluster, options, draw):
    url = cluster.must("sql --url").strip()
    read(cluster, url, draw)
    replay(cluster)
    for store in cluster.stores:
        call_as_stranger(cluster, url, ip(store.host))
    change(cluster, draw)
