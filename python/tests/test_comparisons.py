"""Generated programs against what the package stands in for. Run a comparison by itself for more seeds."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("comparison, seeds", [("compare_calls.py", 100), ("compare_files.py", 40)])
def test_generated_programs_give_the_usual_results(cluster, comparison, seeds):
    command = [sys.executable, Path(__file__).with_name(comparison), "0", str(seeds)]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 0, ended.stderr[-3000:]
