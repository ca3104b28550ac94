# A failed group showed no output

**How it showed.** Snakemake printed neither the rule's last words nor where its log was.

**Cause.** Snakemake drops the executor's message for a group.

**Fix.** The plugin logs the message itself.

**Test.** `integrations/snakemake/tests/test_like_local.py`: `a_failed_group_is_reported_with_what_it_printed`.
