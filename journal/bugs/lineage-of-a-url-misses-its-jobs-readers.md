# A URL's descendants missed the readers in the job that wrote it

**Found by** a model that tested `ae769f58`.

**How it showed.** A job wrote a shared file, and its next step read it. `fs lineage URL --downstream` listed only a later job's reader, and said nothing of a gap.

**Cause.** Such a step reads the URL's copy in the cluster, which has a version of its own. A walk that began at the URL had only the outside versions.

**Fix.** A walk down from a URL also begins at its copies. For one version, that is the copy which its export read. For the whole URL it is every recorded copy, exported or not.

**Cost.** The last takes a scan of the records, as a deleted file's path does. A URL that no task has written takes none.

**Test.** `investigating::a_urls_descendants_include_its_readers_in_the_job_that_wrote_it`.
