"""Prints what it takes to build and use the Python package with all its extras, as a requirements file."""

import tomllib
from itertools import chain
from pathlib import Path

settings = tomllib.loads((Path(__file__).parent.parent / "python/pyproject.toml").read_text())
project = settings["project"]
extras = project["optional-dependencies"].values()
for requirement in chain(settings["build-system"]["requires"], project["dependencies"], *extras):
    if not requirement.startswith("tablestack["):
        print(requirement)
