# --given missed a linked URL

**Found by** a model that tested the [claims on URLs](../claims-on-urls.md), before any release.

**How it showed.** A job failed on an input that it was given, by a URL with a link.

**Cause.** Inputs were moved to their real URLs, and the given paths were not.

**Fix.** [Inputs keep their URLs](reader-misses-an-output-behind-a-link.md).

**Test.** `test_a_linked_url_may_be_given` in `crates/outside/tests/test_claims.py`. The finder's script showed the bug before the fix.
