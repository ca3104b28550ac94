# `--reuse` deleted files that had been added to an output folder

**How it showed.** A user saved notes in an output folder and ran the same job with `--reuse`. The notes made the folder stale, so it was replaced whole, and the job ended as `done` without them.
An output that another task of the same job had just put in the folder had no protection either.

**Cause.** Only the folder's own node was tested for being stale, and not what it held.

**Fix.** The worker tests what the folder holds. An output of the same or a later job fails the task before its work. A file that no task wrote fails it afterwards, unless the new folder has that path: an edited output looks the same as an added file until then.
The commit repeats neither test, so a file that is added between a test and the commit is still lost.

**Test.** `a_stale_folder_takes_with_it_no_file_of_a_user_or_of_its_own_job`.
