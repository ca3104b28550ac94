# The elements of an interrupted sbatch seemed to wait for resources

**Found by** a model that tested the release and had not written it.

**How it showed.** Thousands stayed "PENDING (Resources)" on an idle cluster.

**Cause.** They wait for the array's last task, which was never saved, and the listing had no reason for that.

**Fix.** Their reason is `NotFullySubmitted`, and `scancel` removes them. If the array has a dependency or a limit, that is still given as the reason.

**Test.** None in the repository. The finder's script passes.
