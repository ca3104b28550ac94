# A reader got a file that its writer no longer made

**Found by** a model that tested `e2210dd9`.

**How it showed.** It named a file or subfolder of its job's output folder, and got an earlier run's bytes.

**Cause.** The worker looked for an output folder only at and below the URL.

**Fix.** It looks above the URL too, and shows only its own job's copies there.

**Test.** `test_a_reader_gets_no_file_that_its_writer_no_longer_makes` in `test_claims.py`. It fails on a build of `e2210dd9`.
