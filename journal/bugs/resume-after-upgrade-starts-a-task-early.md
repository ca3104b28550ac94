# A submission that was resumed after an upgrade started a task early

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A resumed submission counted edges twice, so a task started early.

**Cause.** Chunks were cut by the size of the work in the current format.

**Fix.** The job's row fixes the format of its work: 12, or 11 if the row names no submitter. From now on a submitter without a login name gives its user's number, so no new job is mistaken.
One of format 12 without a login name still passes for format 11, and nothing that is stored tells the two apart. So a partition also checks each chunk: one with a saved number must have only tasks that exist, and from format 13 on a new one must have none.

**Test.** `plan::a_file_is_cut_as_when_its_job_was_opened_whatever_the_clusters_format` and `submissions::a_chunk_of_another_cut_is_refused`. The finder's script, with a real build of format 11, now gives the whole result.

**Cost.** In that rare case, and only if a block is within a byte a task of 1 MiB, the resumption is refused. A chunk that has only edges is not checked.
