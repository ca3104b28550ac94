"""The little that the executor asks of a cluster, all through the `tablestack` command."""

import json
import subprocess
from dataclasses import dataclass

from snakemake_interface_common.exceptions import WorkflowError

UNAVAILABLE = 3
# Snakemake's own report of a failed rule takes up to half of these.
LINES_SHOWN = 60


class Unavailable(WorkflowError):
    """The cluster has not answered for a while, and may yet."""


@dataclass(frozen=True)
class Cluster:
    program: str
    access_file: str | None

    def submit(self, job: str, tasks: list[dict]) -> None:
        """It can be repeated: the same tasks under the same name resume."""
        self._run("submit", "-", "--name", job, text="".join(json.dumps(task) + "\n" for task in tasks))

    def cancel(self, job: str) -> None:
        """Returns when its programs have been stopped."""
        self._run("job", "cancel", job)

    def has_file(self, path: str) -> bool:
        """An outage is an error."""
        try:
            self._run("fs", "stat", path)
        except Unavailable:
            raise
        except WorkflowError:
            return False
        return True

    def remove_directory(self, path: str) -> None:
        self._run("fs", "rm", "--recursive", path)

    def printed(self, job: str, task: str) -> str:
        """The last lines of a task's standard error, if they can be had."""
        try:
            printed = json.loads(self._run("task", "log", job, task))["stderr"]
        except WorkflowError:
            return ""
        # Up to here it is Snakemake's greeting.
        lines = printed.split("Select jobs to execute...\n", 1)[-1].splitlines()
        return "".join(f"    | {line}\n" for line in lines[-LINES_SHOWN:])

    def query(self, statement: str) -> list[dict]:
        return json.loads(self._run("sql", text=statement))

    def _run(self, *words: str, text: str = "") -> str:
        access = ["--cluster", self.access_file] if self.access_file else []
        command = [self.program, *access, "--json", *words]
        try:
            # In a session of its own, Ctrl-C does not reach it.
            ended = subprocess.run(command, input=text, text=True, capture_output=True, start_new_session=True)
        except OSError as error:
            advice = "put it on your PATH, or name it with --tablestack-program"
            raise WorkflowError(f"cannot run {self.program} ({error.strerror}); {advice}") from None
        if ended.returncode != 0:
            failure = Unavailable if ended.returncode == UNAVAILABLE else WorkflowError
            raise failure(f"tablestack {words[0]}: {ended.stderr.strip().removeprefix('error: ')}")
        return ended.stdout
