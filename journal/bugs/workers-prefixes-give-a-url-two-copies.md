# Workers' prefixes gave a URL two copies

**Found by** a model that tested the [claims on URLs](../claims-on-urls.md), before any release.

**How it showed.** With a linked prefix on one worker, readers got old bytes, and exports failed.

**Cause.** Each worker named the real URL by its own prefixes.

**Fix.** [The same](reader-misses-an-output-behind-a-link.md): no copy's place depends on a worker any more.

**Test.** None has two prefixes. The other tests of links are in `crates/outside/tests/test_claims.py`. The finder's script showed the bug before the fix.
