# Snakemake kept half-written outputs after Ctrl-C

**Found by** a model that tested the release and had not written it.

**How it showed.** A workflow on the mount was interrupted just after its first rules had begun. The next run exited with 0, and kept their half-written outputs.

**Cause.** The plugin submitted a batch, and only then marked its outputs as incomplete.

**Fix.** It marks them first, and a failure to mark them ends the workflow.

**Test.** `integrations/snakemake`: `test_an_output_that_is_begun_before_its_submission_returns…`.
