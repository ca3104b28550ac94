"""What can go wrong. Trouble with a file is an `OSError`, and a bad argument a `ValueError`."""


class Error(Exception):
    """The base of this package's exceptions."""


class Unavailable(Error):
    """The cluster has not answered for the client's whole timeout. Jobs go on once it is back."""


class OutcomeUnknown(Unavailable):
    """A change has taken effect once or not at all, and may yet do so. Or only its first steps have."""


class NotFound(Error):
    """There is no such job or task."""


class JobExists(Error):
    """A new job was given the name of another."""


class MailboxChanged(Error):
    """Another receiver took a step first, so this one did nothing."""


class MessagesLost(Error):
    """An unsafe recovery has lost the bodies of a mailbox's oldest messages. Receiving again gives them up."""


class QueryError(Error):
    """The cluster refused a statement, or could not finish it."""


class TaskFailed(Error):
    """A task failed, and has no exception of its own that could be raised here."""


class TaskSkipped(TaskFailed):
    """A task never started, because one that it needs has failed."""


class RemoteTraceback(Exception):
    """The `__cause__` of a task's exception: where it was raised on the worker."""

    @property
    def tb(self) -> str:
        """A process pool's has the text under this name."""
        return str(self.args[0])

    def __str__(self) -> str:
        return f"\n{self.args[0]}"
