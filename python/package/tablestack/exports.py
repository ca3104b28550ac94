"""A program with a URL among its outputs is followed by a task that exports them."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

from .calls import Described
from .futures import Future


def has_export(outputs: Mapping[str, str] | None) -> bool:
    return any(path.startswith(("s3://", "file://")) for path in (outputs or {}).values())


def export_id(program: str) -> str:
    return f"{program}>export"


def export_of(program: str, described: Described) -> Described:
    return (program, str(described[0])), [program]


def with_export(program: Future[Any], export: Future[Any]) -> Future[None]:
    """Stands for the program, but succeeds only when its export has."""
    both: Future[None] = Future(program.id, program._job)
    both._was_submitted = True

    def pass_on(ended: Any) -> None:
        error, both._show = ended._peek(), ended._show
        if error is None and ended is program:
            export.add_done_callback(pass_on)
        else:
            both._settle(both.id, None, error)

    program.add_done_callback(pass_on)
    return both
