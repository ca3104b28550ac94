# `verify` said "verified" though a deletion had not taken effect

**How it showed.** A job was run without its `deletes`, and then verified against the file that has them. It passed. So would a run in which a moved name had also stayed where it was, or an emptied directory had gone.
The other way round, a right run was "not verified" if its moves had given a file a path of over 4,096 bytes.

**Cause.** No result depends on a removal, and `verify` read only the files that must be there. It took their paths for those of new names.

**Fix.** The tree on which a job is played keeps a mark for each name that was removed, which moves with its directory. [Each directory with such marks is listed](../../crates/client/src/verify/removals.rs).
It must be there, and have nothing under those names that the job has made. Others may use the names again. A path may have any length.

**Test.** `jobs::verify_catches_names_that_a_run_did_not_remove` and `jobs::verify_reads_a_file_that_the_job_has_buried`.

**Cost.** A listing of each such directory, also with `--sample-files`, and memory for the names that were removed. If a job has a race, `verify` holds it to one order here too.
