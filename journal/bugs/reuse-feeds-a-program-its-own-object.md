# A program read its own old object

**Found by** a model that tested `e2210dd9`.

**How it showed.** One unchanged `exec --reuse` summed a folder into that folder, and gave 3, 6 and 9.

**Cause.** URL inputs bypassed the code that hides a task's own old outputs.

**Fix.** They pass through it. A task's maker now covers the URLs of its input folders too.

**Test.** `test_an_input_folder_hides_a_programs_own_old_objects` in `test_claims.py`. It fails on a build of `e2210dd9`.
