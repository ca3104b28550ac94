"""Programs that a scenario steers line by line, so that it decides their order."""

import ast
import errno
import json
import subprocess
import sys
from pathlib import Path

PRELUDE = """
import ctypes, mmap, os, time, zlib
from fcntl import LOCK_EX, LOCK_SH, LOCK_UN, flock, lockf
from os import O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY
from pathlib import Path
"""

# `patiently` is for a mount with a short timeout, which a busy machine may outlast.
SHELL_PRELUDE = """
exec 7<&0 8>&1
pause() { echo paused >&8; read <&7; }
patiently() { for _ in {1..60}; do eval "$1" && return; done; exit 1; }
"""


class Remote:
    """A Python in a session of its own, which works in `folder`. It ends with the scenario."""

    def __init__(self, folder, first="pass"):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(
            [sys.executable, "-B", __file__], text=True, start_new_session=True, **pipes
        )
        self.do(f"{PRELUDE}\nos.chdir('{folder}')\n{first}")

    def begin(self, code):
        print(json.dumps(code), file=self.process.stdin, flush=True)

    def answer(self):
        return ast.literal_eval(self.process.stdout.readline())

    def ask(self, code):
        """The value of the last statement, or the name of the errno that stopped the code."""
        self.begin(code)
        return self.answer()

    def do(self, code):
        found = self.ask(f"{code}\nNone")
        assert found is None, f"{found} from {code}"


class Script:
    """A shell in a session of its own. Each `pause` in it lasts until `go_on`."""

    def __init__(self, folder, text):
        steps = f"{SHELL_PRELUDE}cd {folder}\n{text}"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(["bash", "-c", steps], text=True, start_new_session=True, **pipes)
        self.await_pause()

    def line(self):
        return self.process.stdout.readline().strip()

    def await_pause(self):
        assert (line := self.line()) == "paused", line

    def go_on(self):
        print(file=self.process.stdin, flush=True)

    def finish(self):
        """Returns the words that it still prints."""
        return self.process.communicate("\n")[0].split()


def writer(descriptor, content):
    """A command that writes, and then pauses. The shell's own `pause` closes a copy of the output, and so saves it."""
    steps = (
        f"os.write({descriptor}, {content}); print('paused', file=open(8, 'w'), flush=True); os.read(7, 1)"
    )
    return f'{sys.executable} -c "import os; {steps}"'


def log_of(mount):
    return Path(f"{mount}.log").read_text()


def serve():
    names = {}
    for line in sys.stdin:
        *statements, last = ast.parse(json.loads(line)).body
        has_value = isinstance(last, ast.Expr)
        try:
            exec(compile(ast.Module(statements + [last] * (not has_value), []), "remote", "exec"), names)
            value = eval(compile(ast.Expression(last.value), "remote", "eval"), names) if has_value else None
        except OSError as error:
            value = errno.errorcode[error.errno]
        print(repr(value), flush=True)


if __name__ == "__main__":
    serve()
