# A reader missed its job's output behind a link

**Found by** a model that tested the [claims on URLs](../claims-on-urls.md), before any release.

**How it showed.** With a link inside an output or input folder, a task after the writer got yesterday's bytes.

**Cause.** The first fix for linked URLs moved only a task's top URL to where it led, so writer and reader used different copies.

**Fix.** A copy lies under the URL as it was given again. Only the export follows links.

**Test.** `test_a_reader_gets_its_jobs_output_behind_a_link` in `crates/outside/tests/test_claims.py`. The finder's script showed the bug before the fix.
