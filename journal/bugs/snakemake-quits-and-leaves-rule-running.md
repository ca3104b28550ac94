# Snakemake quit over one refused query, and left its rule running

**How it showed.** `clients/snakemake-quits-and-leaves-rule-running.py`: an observer held the SQL sessions for 4 s. Snakemake exited with 1, and its
next run had the rule twice at once, with a mixed output.

**Cause.** The plugin asked again only after an outage. After an executor's error Snakemake calls `shutdown`, and cancels nothing.

**Fix.** A refused query is asked again for ten minutes. `shutdown` cancels what is unfinished, unless `--immediate-submit` means it to run on.

**Test.** `integrations/snakemake/tests/test_executor.py`: `outlasts_queries_that_are_refused`, `gives_up_leaves_no_rule_running`.

**Cost.** A workflow whose credential is revoked warns for ten minutes before it ends.
