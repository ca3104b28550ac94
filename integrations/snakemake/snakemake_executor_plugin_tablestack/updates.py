"""Keeps a job's `update(...)` outputs as they were, until the job has succeeded.

Snakemake's own backup is not enough on a cluster. The Snakemake in the task uses it up when the rule fails, and the
submitting Snakemake then finds none and deletes the output. After a lost worker, it is made anew from a half-updated file.
"""

import os
import shutil
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError

from . import launch


def members(job: Any) -> list[Any]:
    return list(job.jobs) if job.is_group() else [job]


def outputs_flagged(job: Any, flag: str) -> list[Any]:
    return [output for member in members(job) for output in member.output if output.flags.get(flag)]


def require_safe_updates(job: Any) -> None:
    """After a failure, Snakemake deletes from its storage each output that has a local copy, even one that it has restored."""
    for output in outputs_flagged(job, "update"):
        if output.is_storage and output.storage_object.keep_local:
            raise WorkflowError(
                f"If rule {job.name} failed, Snakemake would delete {output.storage_object.query} from its storage. "
                "Leave out --keep-storage-local-copies and keep_local."
            )


def backup_of(output: str, backups: Path) -> str:
    """Where Snakemake puts its backup. Empty if that is among the user's own files, as for `../../table`."""
    backup = Path(os.path.normpath(backups / output.lstrip("/")))
    return str(backup) if backup.is_relative_to(backups.parent) else ""


class Updates:
    """Making one copies the outputs into `folder`."""

    def __init__(self, job: Any, folder: Path, backups: Path) -> None:
        self.folder = folder
        outputs = [str(output) for output in outputs_flagged(job, "update")]
        self.paths = [(os.path.realpath(output), backup_of(output, backups)) for output in outputs]
        if self.paths:
            folder.mkdir(parents=True)
        for number, (path, _) in enumerate(self.paths):
            launch.copy(Path(path), folder / str(number))

    def offer_as_backups(self) -> None:
        """Snakemake deletes a failed job's output unless it finds a backup."""
        for number, (_, backup) in enumerate(self.paths):
            if backup:
                launch.copy(self.folder / str(number), Path(backup))

    def undo(self) -> None:
        """Without the folder, every output would look as if it had been absent."""
        if self.folder.exists():
            launch.restore(self.folder, self.paths)
        self.drop_copies()

    def drop_copies(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)
