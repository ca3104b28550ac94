"""Mailboxes: queues of messages, each with a piece of state.

Receiving consumes nothing. The receiver works out what the messages mean, and then commits a *step*, which
consumes them, replaces the state and sends further messages: all or nothing. So each message counts exactly
once, whoever crashes.
"""

from __future__ import annotations

import contextlib
import inspect
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import NamedTuple

from . import _native
from .errors import Error, MailboxChanged, OutcomeUnknown
from .exits import tell_of_dropped_work


class Letter(NamedTuple):
    sender: str
    seq: int
    body: bytes


def _bytes(body: bytes | str) -> bytes:
    """A copy, if it is a buffer that its owner may fill again before it is sent."""
    return (
        body.encode() if isinstance(body, str) else body if type(body) is bytes else bytes(memoryview(body))
    )


class Step:
    """A mailbox's state and its oldest messages, at one instant, and what to do about them.

    As a context manager it is committed at the end of the block, unless that raises or exits.
    """

    def __init__(self, mailbox: _native.Mailbox, delivery: _native.Delivery) -> None:
        self._mailbox, self._delivery = mailbox, delivery
        self._sends: list[tuple[str, bytes]] = []
        # What has been committed, and whether a commit has had no answer.
        self._committed: object = None
        self._is_in_doubt = False
        self.letters = [Letter(*letter) for letter in delivery.letters]
        self.waiting = delivery.waiting
        """All the messages in the mailbox, `letters` included."""
        self.state = delivery.state
        """Empty in a new mailbox. Assign the new state to it."""
        self.consume = len(self.letters)
        """How many of the oldest letters the step consumes."""

    def send(self, mailbox: str, body: bytes | str) -> None:
        """Adds a message to the step. Its sender is this mailbox."""
        self._sends.append((mailbox, _bytes(body)))

    def commit(self) -> None:
        """Raises `MailboxChanged`, and does nothing, if another receiver has taken a step meanwhile.

        A step takes effect once, however often it is committed.
        """
        step = self.consume, self.state, list(self._sends)
        if self._committed is not None:
            if step != self._committed:
                raise Error("the step is committed already, without the changes that were made to it since")
            return
        if self.consume > len(self._delivery.letters):
            raise ValueError(f"a step cannot consume {self.consume} letters, since it was given fewer")
        try:
            self._mailbox.commit(self._delivery, *step)
        except MailboxChanged as error:
            if self._is_in_doubt:
                raise OutcomeUnknown("a step has been taken, which may be this one's first try") from error
            raise
        except BaseException as error:
            self._is_in_doubt |= isinstance(error, OutcomeUnknown) or not isinstance(
                error, (Error, ValueError, TypeError)
            )
            raise
        self._committed = step

    def __enter__(self) -> Step:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error is None:
            self.commit()
        elif self._committed is None:
            tell_of_dropped_work(error, "a mailbox's step is not committed")


class Mailbox:
    """Made by `Client.mailbox`. A mailbox exists from its first use."""

    def __init__(self, name: str, mailbox: _native.Mailbox) -> None:
        self.name, self._mailbox = name, mailbox

    def send(self, body: bytes | str, *, sender: str | None = None) -> None:
        """Returns once the message is saved. Without a `sender`, receivers see "python".

        With one, the message comes after those of that mailbox's steps, so the send needs that name's partition too.
        """
        self.send_all([body], sender=sender)

    def send_all(self, bodies: Iterable[bytes | str], *, sender: str | None = None) -> None:
        """Sends many in order. After an error, those that were saved are the first so many."""
        if isinstance(bodies, (str, bytes)):
            raise TypeError("`bodies` is a list of messages; for one, use `send`")
        self._mailbox.send(sender, [_bytes(body) for body in bodies])

    def receive(self, limit: int = 1000, *, timeout: float | None = None) -> Step:
        """Waits until there is a message, and returns up to `limit` of the oldest."""
        if (delivery := self._mailbox.receive(limit, timeout)) is None:
            # The time may have been too short even to look.
            if (step := self.peek(limit)).waiting:
                return step
            raise TimeoutError(f"no message has come to mailbox {self.name}")
        return Step(self._mailbox, delivery)

    def peek(self, limit: int = 1000) -> Step:
        """Like `receive`, but returns at once even if there is no message."""
        return Step(self._mailbox, self._mailbox.peek(limit))

    def serve(
        self,
        handle: Callable[[Step], object],
        *,
        until: Callable[[bytes], bool] = lambda state: False,
        limit: int = 1000,
    ) -> bytes:
        """Has `handle` fill in one step after another, until the saved state passes `until`, and returns it.

        Any number of programs may serve one mailbox. `handle` is then at times called for a step that
        another takes first, so it should do nothing outside the step.
        """
        step = self.peek(limit)
        while not until(step.state):
            if step.letters:
                with contextlib.suppress(MailboxChanged), step:
                    made = handle(step)
                    if inspect.iscoroutine(made) or inspect.isgenerator(made) or inspect.isasyncgen(made):
                        raise TypeError(
                            "`handle` must do its work when it is called, without `async` or `yield`"
                        )
            else:
                # Another receiver may take the last messages, so this looks at the state now and then.
                self._mailbox.receive(0, 1.0)
            step = self.peek(limit)
        return step.state

    def remove(self) -> None:
        """Deletes the mailbox, with its state and messages."""
        self._mailbox.remove()
