# A merge still had a dropped task's object

**Found by** a model that tested `e2210dd9`.

**How it showed.** Under `--reuse`, the merge of a folder in S3 was done with a sample that the job no longer had.

**Cause.** URL inputs bypassed the rules for remnants.

**Fix.** A URL is an `InputFolder` whose tree has the receipts of its objects, so the same code and the same commit judge it. `--given` takes a URL, and some jobs now need it.

**Test.** `test_a_dropped_tasks_object_is_no_input_unless_it_is_given` in `test_claims.py`. It fails on a build of `e2210dd9`.
