# A link gave a reader other bytes than its job's

**Found by** a model that tested earlier fixes, as a lead. Another reproduced it.

**How it showed.** A job wrote `latest/x`. The link was pointed at a later job's folder, and the first job's reader got that job's bytes. And a reader of a folder of links to its own job's outputs got yesterday's bytes, since the export had yet to come.

**Cause.** A reader asked only whether the copy at a file's real URL had replaced its job's output there.

**Fix.** It fails if its job's output now leads to other bytes of a later job. If the real URL has its job's unexported copy, it reads that.

**Test.** `test_a_reader_fails_if_its_link_is_pointed_at_a_later_jobs_bytes` and `test_a_folder_of_links_gives_a_reader_its_jobs_output`. Both fail on the old code.

**Cost.** A reader that got the copy runs once more under `--reuse`.

**What is left.** A file that does not exist yet is unknown by another URL until its export, as the manual says.

**A bug of the fix.** A model that tested it found that a reader of an unexported output was no longer recorded under the link's URL. It has both rows again, which the test of a folder of links now demands.
