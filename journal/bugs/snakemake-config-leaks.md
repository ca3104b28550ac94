# Observers could read Snakemake's --config

**Found by** a model that read the code and the manual, and had not written them.

**How it showed.** The manual admitted it.

**Cause.** The command of a rule's Snakemake was among its task's arguments.

**Fix.** It travels with the environment, which no query shows.

**Test.** `integrations/snakemake`: `test_no_observer_reads_the_values_of_config`.
