import os
import shlex
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

import tablestack
from tablestack.local import find_program


def pytest_terminal_summary(terminalreporter):
    """Names each test that was skipped, also one of fsspec's. `scripts/test` repeats these lines at its end."""
    for report in terminalreporter.stats.get("skipped", []):
        line = f"NOT TESTED: {report.nodeid} {report.longrepr[-1].removeprefix('Skipped: ')}"
        terminalreporter.write_line(line)
        with open(os.environ.get("UNTESTED", os.devnull), "a") as untested:
            print(line, file=untested)


@pytest.fixture(scope="session")
def cluster():
    """Tests that share it keep apart by their `name`, and leave its processes alone."""
    with tablestack.LocalCluster(workers=2, interpreters=2) as cluster:
        os.environ["TABLESTACK_CLUSTER"] = str(cluster.access_file)
        yield cluster
        del os.environ["TABLESTACK_CLUSTER"]


@pytest.fixture(scope="module")
def lone(tmp_path_factory):
    """With one interpreter at a time, each task would follow the last in the same one."""
    program = find_program()
    # A mount by anybody else on this machine would end that interpreter.
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0:
        wrapper = tmp_path_factory.mktemp("lone") / "tablestack"
        # The namespace drops its copies of other tests' mounts, which would vanish in the middle of a test.
        needed = [
            Path(it).resolve() for it in (wrapper, program, sys.executable, __file__, tablestack.__file__)
        ]
        kept = shlex.quote("\n".join(str(it) for path in needed for it in path.parents))
        others = f"findmnt -rn -o TARGET | grep -E '^/(tmp|dev/shm|run/netns)/' | grep -vxF {kept}"
        inside = f'(findmnt -rn -S tablestack -o TARGET; {others}) | xargs -r umount -cinlq; exec "$0" "$@"'
        command = shlex.join(["unshare", "--mount", "sh", "-c", inside, str(program)])
        wrapper.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        (program := wrapper).chmod(0o755)
    with tablestack.LocalCluster(stores=1, interpreters=1, partitions=2, program=program) as cluster:
        yield cluster


@pytest.fixture
def executor(cluster):
    with cluster.executor() as executor:
        yield executor


@pytest.fixture
def name():
    return uuid.uuid4().hex
