# A Snakemake group failed on its own protected output

**Found by** a model that tested the release and had not written it.

**How it showed.** A group's worker was killed after its first rule had made a `protected` output. The second attempt raised `ProtectedOutputException`.

**Cause.** Nothing undid the first attempt's protection.

**Fix.** A later attempt makes the job's protected outputs writable first.

**Test.** `integrations/snakemake`: `test_a_later_attempt_may_replace_the_protected_output…`.
