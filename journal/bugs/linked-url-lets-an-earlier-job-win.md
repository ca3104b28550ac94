# A linked folder let an earlier job win

**Found by** a model that tested `e2210dd9`.

**How it showed.** `latest` led to `run7`. A slow job wrote through the link, over a later job's file.

**Cause.** Jobs were ordered by a URL's text, while the disk followed links.

**Fix.** From format 15, each attempt first replaces a URL by the one that it leads to. For a link inside an output folder, the export checks the real URL's copy, takes its ticket, and leaves a receipt there. In that case alone, an earlier job that commits between the export's rename and its commit can still come last. The cost is a few system calls for each folder.

**Test.** `test_a_link_does_not_let_an_earlier_job_win` in `test_claims.py`. It fails on a build of `e2210dd9`.
