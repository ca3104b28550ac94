# A slow job replaced a later job's object

**Found by** a model that tested `e2210dd9`.

**How it showed.** It did so once a third job had written other names into the same folder.

**Cause.** The third job deleted the receipt that ordered the other two.

**Fix.** [Claims on URLs](../claims-on-urls.md). No commit deletes the receipts of names that it does not write.

**Test.** `test_an_object_stays_a_later_jobs_though_a_third_writes_its_folder` in `test_claims.py`. It fails on a build of `e2210dd9`.
