"""Types at the prompt of `tablestack sql`."""

import os
import pty
import select
import signal
import subprocess
import sys

scenario, tablestack, folder = sys.argv[1:]
terminal, own = pty.openpty()
command = [tablestack, "--cluster", f"{folder}/access.toml", "sql", "--format=csv"]
prompt = subprocess.Popen(command, stdin=own, stdout=own, stderr=own)


def read(until="tablestack> "):
    text = ""
    while until not in text:
        assert select.select([terminal], [], [], 120)[0], f"no {until!r} came after {text!r}"
        text += os.read(terminal, 65536).decode()
    return text


def ask(line, **until):
    os.write(terminal, f"{line}\n".encode())
    return read(**until)


def interrupt():
    ask("begin;")
    # Its first rows show that it is running.
    ask("select 'row ' || n from generate_series(1, 9000000000000) g(n);", until="row 1")
    prompt.send_signal(signal.SIGINT)
    assert "user's request" in read()
    assert "error" in ask("select count(*) from jobs;")
    ask("rollback;")
    assert "read-only" in ask("call cancel_job('night');")
    assert "42" in ask("select 6 * 7;")


def mistype():
    for statement in r"select E'\xff';", r"select U&'\zzzz';", "select ._1;":
        assert "error" in ask(statement)
        assert "42" in ask("select 6 * 7;")


def lose_the_session():
    for verb in "down", "up":
        subprocess.run([tablestack, verb, "--dir", folder], check=True)
    ask("select 1;\ncall cancel_job('night');", until="the session is lost")
    assert prompt.wait() == 3


try:
    read()
    ask("set default_transaction_read_only = on;")
    globals()[scenario]()
finally:
    prompt.kill()
