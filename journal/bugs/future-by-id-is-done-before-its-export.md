# A future that was found by its id was done before its export

**Found by** a model that tested `e2210dd9`.

**How it showed.** `attach(job).future(id).result()` succeeded though the export had failed.

**Cause.** Only the future that `run` returned was joined with its export.

**Fix.** Such a program now returns a pickle of `None` with a spelling of its own, by which every future knows to wait on. Asking for `ID>export` after each ending was rejected: it costs a round trip for every task, and the export may be on its way.

**Test.** `test_a_future_that_is_found_by_its_id_ends_with_the_export` in `test_futures.py`. It fails on a build of `e2210dd9`.
