"""Run functions on a Tablestack cluster, and use its files, mailboxes and tables.

    with tablestack.LocalCluster() as cluster, cluster.executor() as executor:
        print(executor.submit(pow, 2, 10).result())

`docs/python.md` is the guide.
"""

from . import _native
from .calls import TaskId
from .client import Client
from .errors import (
    Error,
    JobExists,
    MailboxChanged,
    MessagesLost,
    NotFound,
    OutcomeUnknown,
    QueryError,
    RemoteTraceback,
    TaskFailed,
    TaskSkipped,
    Unavailable,
)
from .futures import Future
from .job import Job, Log, Report
from .local import LocalCluster
from .mail import Letter, Mailbox, Step
from .task import Task, current_task

__version__ = _native.VERSION
__all__ = [
    "Client",
    "Error",
    "Future",
    "Job",
    "JobExists",
    "Letter",
    "LocalCluster",
    "Log",
    "Mailbox",
    "MailboxChanged",
    "MessagesLost",
    "NotFound",
    "OutcomeUnknown",
    "QueryError",
    "RemoteTraceback",
    "Report",
    "Step",
    "Task",
    "TaskFailed",
    "TaskId",
    "TaskSkipped",
    "Unavailable",
    "current_task",
]
