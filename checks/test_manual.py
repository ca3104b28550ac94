"""The guide to the checks names each script, and the names must stay true."""

import re
from pathlib import Path

GUIDE = Path(__file__).parent / "README.md"


def test_the_guide_names_each_script_and_no_other():
    named = re.findall(r"\[`(\w+)`]\((\S*test_\w+\.py)\)", GUIDE.read_text())
    here = Path(__file__).parent
    scripts = [
        (name, str(file.relative_to(here)))
        for file in here.rglob("test_*.py")
        if file != Path(__file__)
        for name in re.findall(r"^def test_(\w+)", file.read_text(), re.MULTILINE)
    ]
    matches = [(link, it) for link in named for it in scripts if link[0] in it[0] and link[1] == it[1]]
    assert {link for link, _ in matches} == set(named)
    assert {script for _, script in matches} == set(scripts)
