"""Which of a job's failures the program has seen. The end of `with` raises the others."""

from __future__ import annotations

from collections.abc import Sequence


class Failures:
    """The tasks that did not succeed in one round of a job."""

    def __init__(self) -> None:
        # Those whose errors a future or a map holds, each with the tasks that it waited for if it was skipped.
        self._held: dict[str, Sequence[str]] = {}
        # Those whose errors the program has taken, or that it has stopped itself.
        self._shown: set[str] = set()
        self._skipped: set[str] = set()

    def hold(self, id: str, skipped_after: Sequence[str] | None = None) -> None:
        self._held[id] = skipped_after or self._held.get(id, ())
        if skipped_after is not None:
            self._skipped.add(id)

    def show(self, id: str) -> None:
        self._shown.add(id)

    def known(self, expects_failures: bool) -> set[str]:
        """A skipped task that is shown tells of its causes too. One that is not needs no telling beside them."""
        held, shown = self._held.copy(), self._shown.copy()
        if expects_failures:
            return shown | held.keys()
        left = list(shown)
        while left:
            causes = {it for it in held.get(left.pop(), ()) if it in held and it not in shown}
            shown |= causes
            left += causes
        return shown | self._skipped
