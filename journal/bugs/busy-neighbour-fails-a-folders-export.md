# A busy neighbour failed a folder's export

**Found by** a model that tested the [claims on URLs](../claims-on-urls.md), before any release.

**How it showed.** 33 later jobs had rewritten another name in the folder.

**Cause.** That file had forgotten its first jobs, so the export could not rule out its own.

**Fix.** A program notes on each copy how many files it has for export. An export that finds them all ignores such files. After a reuse the number is missing, and the export fails as before. So does a reader of the whole folder.

**Test.** `test_a_busy_neighbour_fails_only_an_export_that_shares_its_name` in `crates/outside/tests/test_claims.py`. The finder's script showed the bug before the fix.
