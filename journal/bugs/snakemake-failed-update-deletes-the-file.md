# A failed rule's `update` output was deleted

**How it showed.** A rule appended to a table and failed. The table was gone, and `--retries 1` then succeeded without its old rows.

**Cause.** The Snakemake in the task restored the file and removed its backup. The submitting Snakemake found no backup, and removed the output.

**Fix.** The plugin keeps its own copy until the job succeeds: see [the decision](../snakemake-attempts.md).

**Test.** `integrations/snakemake/tests/test_like_local.py`: `a_failed_update_leaves_its_outputs_as_they_were`, `a_retried_update_happens_once`.
