"""A program with a URL among its outputs is followed by a task that exports them. Who waits for one waits for both."""

from __future__ import annotations

from collections.abc import Mapping

from .calls import Described, TaskId


def has_export(outputs: Mapping[str, str] | None) -> bool:
    return any(path.startswith(("s3://", "file://")) for path in (outputs or {}).values())


def export_id(program: str) -> str:
    return f"{program}>export"


def export_of(program: str, described: Described) -> Described:
    return (program, str(described[0])), [program]


def last_task(task: TaskId) -> str:
    """The task to wait for."""
    return export_id(task.id) if task._has_export else task.id
