# A cleaning of the scratch folder failed busy programs

**Found by** a model that tested `ae769f58`.

**How it showed.** The teams' folder was deleted under four programs that wrote every 10 ms. They failed for good, though the manual says that they start again.

**Cause.** The worker looks for a cleaning every 100 ms. A program that met it first had failed by then.

**Fix.** If a realm's program fails with its folder gone, the worker watches the teams' folder for up to 2 s. If that goes too, the attempt counts as interrupted.

**Cost.** A realm's program that fails on a full disk, or has deleted its own folder, is reported 2 s later. A function that raises an exception within those 100 ms still fails.

**Test.** `programs::realms::a_program_that_fails_of_a_cleaning_starts_again`.
