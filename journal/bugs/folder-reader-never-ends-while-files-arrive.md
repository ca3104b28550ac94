# A folder's reader never ended while files arrived

**Who found it.** A model that tested the fixes of input folders, and had not written them.

**How it showed.** A task of 2 s, whose input folder got a file from `fs put` each second, had 13 attempts after 25 s. In 0.2, added files made no difference.

**Cause.** Since [the commit validates input folders](tasks-delete-each-others-input-folder.md), any new name ran the task again.

**Fix.** If the folder's watch has ended, the worker lists it again after saving the outputs. If the only news are files that clients have put there since the first listing, the commit expects the second listing, and the task counts as having come before those files.
A task's addition or move still runs the reader again, since J3 needs that. So does any addition if the reader deletes in that folder.

**Left.** A directory that is moved in does not say who moved it, and so runs the reader again. Tasks that add files without end starve it, which is the lead `reader-starved-by-writers`.

**Test.** `programs::reuse::validation::a_folders_reader_runs_again_for_any_change_but_a_clients_new_file`.

**Cost.** One more lookup for each input folder, and one more listing if it has grown.

A test in `programs::folders` had been changed to demand the rerun after a client's new file. It demands one attempt again, as in 0.2.
