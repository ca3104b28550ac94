"""What a step is."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Step:
    name: str
    # For bash, at the top of the tree.
    command: str
    # These are run too, and must pass first.
    needs: tuple[str, ...] = ()
    # If these are run, they must end first.
    after: tuple[str, ...] = ()
    # What the step judges, as beginnings of paths. A change to a crate also changes `src/` of all that depend on it.
    inputs: tuple[str, ...] = ()
    # Side by side, it runs on the cores from one sixteenth of the machine up to another.
    cores: tuple[int, int] = (0, 16)
    # It judges a promise about time, or crowds a core. It takes the machine's lock for such steps.
    is_timed: bool = False
    # A run of everything leaves it out.
    is_optional: bool = False
