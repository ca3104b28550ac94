"""Chooses the steps of a run."""

import json
import subprocess
from collections.abc import Iterable
from pathlib import Path

from step import Step

# The folder of each crate, with those of the crates that it depends on. Each ends in a slash.
Crates = dict[str, set[str]]


def with_needs(table: list[Step], names: Iterable[str]) -> list[Step]:
    """The steps of these names and all that they need, in the table's order."""
    wanted = set(names)
    for step in reversed(table):
        if step.name in wanted:
            wanted.update(step.needs)
    return [step for step in table if step.name in wanted]


def affected(table: list[Step], changed: Iterable[str], crates: Crates) -> set[str]:
    """A path that no step names affects them all. The input "" takes any path, and names none."""
    paths = set(changed)
    usual = [step for step in table if not step.is_optional]
    named = tuple(start for step in usual for start in step.inputs if start)
    if not all(path.startswith(named) for path in paths):
        return {step.name for step in usual}
    paths.update(f"{crate}src/" for crate in rebuilt(paths, crates))
    return {step.name for step in usual if any(path.startswith(step.inputs) for path in paths)}


def rebuilt(paths: set[str], crates: Crates) -> set[str]:
    """The crates with a change outside their tests, and all that depend on those."""
    found = {
        crate
        for crate in crates
        if any(path.startswith(crate) and not path.startswith(f"{crate}tests/") for path in paths)
    }
    while more := {crate for crate, needs in crates.items() if needs & found} - found:
        found |= more
    return found


def changed_since(revision: str) -> list[str]:
    """Also what is not committed, and both names of what was renamed."""
    tracked = output("git", "diff", "-z", "--name-only", "--no-renames", "--end-of-options", revision, "--")
    new = output("git", "ls-files", "-z", "--others", "--exclude-standard")
    return (tracked + new).split("\0")[:-1]


def workspace_crates() -> Crates:
    workspace = json.loads(output("cargo", "metadata", "--no-deps", "--format-version=1"))

    def folder(path: Path) -> str:
        return f"{path.relative_to(workspace['workspace_root'])}/"

    return {
        folder(Path(package["manifest_path"]).parent): {
            folder(Path(dependency["path"])) for dependency in package["dependencies"] if "path" in dependency
        }
        for package in workspace["packages"]
    }


def output(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
