# A link still let an earlier export win

**Found by** the model that made [the first fix](linked-url-lets-an-earlier-job-win.md).

**How it showed.** A later job wrote through a link, and an earlier one to the real URL. The earlier job's bytes stayed if it exported between the later one's rename and its commit, or if the later job had only reused its output.

**Cause.** The real URL got the later job's receipt only with the export's commit, and a reuse did not touch it.

**Fix.** An export through a link keeps its ticket until its commit, which expects it. If the earlier export has revoked it, the later one begins again. A reuse claims the real URL's receipt too, and the program runs again if that is for another version.

**Test.** `test_an_earlier_job_does_not_win_between_a_rename_behind_a_link_and_its_commit` in `test_tickets.py`, and `test_a_reuse_behind_a_link_does_not_let_an_earlier_job_win` in `test_claims.py`.
