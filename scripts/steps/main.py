"""Runs the steps that must pass: all of them, or those that the arguments choose, with all that those need."""

import argparse
import os
import subprocess
import sys
from pathlib import Path

import machine
from choosing import affected, changed_since, with_needs, workspace_crates
from running import Run, failed_before
from step import Step
from table import STEPS


def main(table: list[Step], folder: Path) -> int:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="a step")
    add("--failed", action="store_true", help="the steps that did not pass when they were last chosen")
    add("--since", metavar="REV", help="the steps that the changes since this commit can affect")
    add("--list", action="store_true", help="only print the names of the chosen steps")
    options = parser.parse_intermixed_args()

    known, names = [step.name for step in table], set(options.names)
    if unknown := names.difference(known):
        parser.error(f"there is no step {min(unknown)}. There are: {', '.join(known)}")
    if options.failed:
        names |= failed_before(folder)
    if options.since is not None:
        try:
            names |= affected(table, changed_since(options.since), workspace_crates())
        except subprocess.CalledProcessError:
            parser.error(f"cannot tell what has changed since {options.since}")
    if not (options.names or options.failed or options.since is not None):
        names = {step.name for step in table if not step.is_optional}

    steps = with_needs(table, names)
    if options.list:
        print(*(step.name for step in steps), sep="\n")
    elif not steps:
        print("There is no step to run.")
    else:
        wish = os.environ.get("SIDE_BY_SIDE")
        return 0 if Run(steps, folder, wish != "0" if wish else machine.is_large()).run() else 1
    return 0


if __name__ == "__main__":
    sys.exit(main(STEPS, Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve() / "steps"))
