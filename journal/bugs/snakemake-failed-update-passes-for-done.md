# A failed update passed for done if Snakemake had gone

**How it showed.** Snakemake was killed, and its `update` rule then failed. The next run had nothing to do, and the file lacked the update.

**Cause.** The Snakemake in the task restored the file with a new time. Only the submitter put back the old one.

**Fix.** The launcher also restores the copies when the rule fails.

**Test.** `test_like_local.py::test_an_update_that_fails_after_snakemake_has_gone_is_made_by_the_next_run`.
