"""What Snakemake fills in for a rule that does not say."""

import pytest
from conftest import DEADLINE

RULES = """
    rule all:
        input: "plain", "stated"
    rule plain:
        output: "plain"
        shell: "touch {output}"
    rule stated:
        output: "stated"
        resources: mem_mb=lambda wildcards: 400
        shell: "touch {output}"
"""


@pytest.mark.parametrize(("default", "limit"), [("runtime=60", None), ("mem=300*attempt", 300)])
def test_default_resources_limit_memory_only_if_they_name_it(lab, default, limit):
    assert lab.start(RULES, "--default-resources", default).wait(DEADLINE) == 0
    rows = lab.query("select split_part(task, '/', 1), memory_mb from attempts order by 1")
    assert rows == [("plain", limit), ("stated", 400)]


def test_a_params_function_sees_a_real_tmpdir(lab):
    snakefile = """
        import os
        rule sort:
            output: "out"
            params: has_scratch=lambda wildcards, resources: os.access(resources.tmpdir, os.W_OK)
            shell: "echo {params.has_scratch} > {output}"
    """
    assert lab.start(snakefile).wait(DEADLINE) == 0
    assert (lab.work / "out").read_text() == "True\n"
