"""Odd keys, odd servers and bad links to S3."""

import http.server
import json
import os
import re
import subprocess
import threading
import time

import pytest
from conftest import eventually
from test_tasks import LARGE, Delayer, task


def through(server):
    return os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_address[1]}"}


def test_an_export_replaces_an_edit_that_has_kept_the_metadata(cluster, s3, bucket):
    tasks = [task("t", "printf 5 >out", outputs={"out": bucket / "x"})]
    for flags in [], ["--reuse"], []:
        cluster.run(tasks, *flags)
        assert bucket.get("x") == b"5"
        tag = re.search(r'(?i)"tablestack-origin":"(\w+)"', s3("head", bucket / "x").stdout.decode())[1]
        s3("pipe", "--metadata", f"tablestack-origin={tag}", bucket / "x", data=b"9")


class Fake(http.server.ThreadingHTTPServer):
    """Answers each listing with one `page`, and has no object."""

    def __init__(self, page):
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = f"<ListBucketResult>{page}</ListBucketResult>".encode() * ("list-type" in self.path)
                self.send_response(200 if body else 404)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

            do_HEAD = do_GET

        super().__init__(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()


def entry(key, size):
    date = "<LastModified>2026-01-01T00:00:00.000Z</LastModified>"
    return f'<Contents><Key>{key}</Key><Size>{size}</Size><ETag>"1"</ETag>{date}</Contents>'


@pytest.mark.parametrize(
    ("page", "outcome"),
    [
        (entry("a", 0) + "<IsTruncated>true</IsTruncated>", "cut its listing short"),
        (entry("/a", 1), "a key begins with /"),
        (entry("a\ufffd", 1), "a listing cannot show"),
        (entry("deleted", 0), [["deleted", "file"]]),
        (entry("marker/", 0), [["marker", "directory"]]),
        (entry("marker/", 11), [["marker", "directory"]]),
    ],
)
def test_a_listing_passes_only_for_what_it_is(bare, page, outcome):
    server = Fake(page)
    try:
        is_refused = isinstance(outcome, str)
        said = bare("fs", "put", "-r", "s3://lab", "/in", code=int(is_refused), env=through(server))
    finally:
        server.shutdown()
    if is_refused:
        assert outcome in said
    else:
        assert [[it["name"], it["kind"]] for it in json.loads(bare("--json", "fs", "ls", "/in"))] == outcome


def test_an_outage_does_not_undo_the_parts_that_were_sent(bare, s3, bucket, tmp_path):
    (tmp_path / "x").write_bytes(data := os.urandom(LARGE))
    bare("fs", "put", tmp_path / "x", "/x")
    link = Delayer(s3)
    link.held = rb"PUT \S*partNumber=3"
    get = subprocess.Popen(bare.command("--timeout=120", "fs", "get", "/x", bucket / "x"), env=through(link))
    try:
        eventually(lambda: link.holds.is_set() and link.sent_bytes > 16 * 2**20)
        eventually(lambda: sum(it == b"HTTP/1.1 200" for it in link.answers) >= 3)
        s3.kill()
        link.released.set()
        # Longer than one request is repeated.
        time.sleep(8)
    finally:
        s3.start()
    assert get.wait(120) == 0 and bucket.get("x") == data
    assert link.sent_bytes < 1.5 * LARGE
    link.shutdown()


def test_a_part_may_take_minutes_while_the_server_answers(bare, s3, bucket, tmp_path):
    (tmp_path / "x").write_bytes(data := os.urandom(LARGE))
    bare("fs", "put", tmp_path / "x", "/x")
    link = Delayer(s3)
    link.held = rb"PUT \S*partNumber=1"
    get = subprocess.Popen(bare.command("--timeout=1", "fs", "get", "/x", bucket / "x"), env=through(link))
    # After a minute, the client asks whether the server is there. The object is not, as at its first look.
    eventually(lambda: link.answers.count(b"HTTP/1.1 404") == 2)
    link.released.set()
    assert get.wait(120) == 0 and bucket.get("x") == data
    # The server has closed the idle connection, so that one part is sent twice.
    assert link.sent_bytes < 1.6 * LARGE
    link.shutdown()
