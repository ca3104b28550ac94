# A linked folder let an earlier job win

**Found by** a model that tested `e2210dd9`.

**How it showed.** `latest` led to `run7`. A slow job wrote through the link, over a later job's file.

**Cause.** Jobs were ordered by a URL's text, while the disk followed links.

**Fix.** From format 15, an export follows the links. It checks the real URL's copy, takes that URL's ticket, and leaves a receipt there. That left [two gaps](link-lets-an-earlier-export-win.md).
A first fix moved each copy to its real URL. That closed those gaps, but [broke readers](reader-misses-an-output-behind-a-link.md), and was undone.

**Test.** `test_a_link_does_not_let_an_earlier_job_win` in `test_claims.py`. It fails on a build of `e2210dd9`.
