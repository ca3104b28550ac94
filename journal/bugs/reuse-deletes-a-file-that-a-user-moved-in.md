# `--reuse` deleted files that a user had put, moved or edited

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** Reuse deleted or replaced files that a user had put, moved or edited.

**Cause.** A file kept its writer through a client's move, and a file at an output's own path was always replaced.

**Fix.** `Node::is_users` decides, in the worker and in the commit. A file in a directory that has been moved is a user's too.
The first version also spared empty directories. Then a user who had moved the named file away, as the error says, was refused again for its directory.

**Test.** `programs::reuse::ownership::what_a_user_has_moved_into_an_output_folder_stays` and `programs::reuse::ownership::no_kind_of_task_replaces_a_users_file`.

**Cost.** Some runs that were done now fail, and name the file.
