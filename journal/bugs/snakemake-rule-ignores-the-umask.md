# A plain Snakemake rule ignored the umask

**Found by** a model that tested the release and had not written it.

**How it showed.** With umask 077, a `shell` rule's output had mode 644.

**Cause.** The plugin sent the environment, but not the umask.

**Fix.** The umask travels with the orders.

**Test.** `integrations/snakemake`: `test_a_rule_has_the_submitters_umask`.
