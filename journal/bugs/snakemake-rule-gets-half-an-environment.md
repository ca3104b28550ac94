# A rule ran the submitter's tool on the worker's library

**How it showed.** A rule gave 20 on the cluster, and 30 locally.

**Cause.** `PATH` travelled, and `PYTHONPATH` did not.

**Fix.** The submitter's environment replaces the worker's: see [the decision](../snakemake-attempts.md).

**Test.** `integrations/snakemake/tests/test_like_local.py`: `a_rule_has_the_submitters_environment_which_no_observer_reads`.
