# What the mount's redesign broke

**Found by** a model that tested [the redesign](../mount-one-state.md) and had not written it.

| how it showed | cause | fix | test, in `mount::` |
| --- | --- | --- | --- |
| After another machine's rename, a lock showed the old size, and the save overwrote a confirmed record. | Saves followed a rename, and locks did not. | Locks do too. If a lock has not found the file, no save looks further. | `inheriting::a_lock_follows_a_rename_within_the_directory` |
| Beside `tail -f`, an edit wiped an append that it had never seen. | An entry followed appends under any idle writer. | It follows only if all its writers have `O_APPEND`. So a reader beside an idle editor can get `ESTALE`, as before. | `standing::an_edit_undoes_no_append_that_only_a_neighbour_was_shown` |
| Two programs with locks on unrelated files lost an update of one counter. | Any `fcntl` lock made a change mergeable. | Without a lock on the bytes themselves, they must be unchanged in the newest version. That is checked for up to 1 MiB; more is not merged. | `standing::unrelated_locks_merge_no_changes_of_the_same_bytes` |
| A writer's `fchmod` opened the old bytes to others, and failed once the directory had moved. | A mode was saved at once, and by path. | The writer's draft is saved first, and the mode follows the directory. | `standing::a_writers_chmod_follows_its_bytes_and_its_directory` |
| After its own merged unlock, a program got `ESTALE` for a seek or a read. | The merge counted as a change of version for the writer too. | It no longer does. | `reading::a_writer_reads_on_after_its_own_merge` |
| In `bash -c 'program > out && rm inputs/*'`, only the first unlink failed. | Bash becomes its last command, and a script is stopped only once. | A process that runs another program by now is a step, all of whose changes fail. | `ordering::a_shell_that_becomes_its_last_step_deletes_no_input` |
| After `: > log`, 3 of 40 logs began with the second half of a `write`. This is older than the redesign. | Linux locks no inode for an `open` with `O_TRUNC`. | Such an `open` waits for a running append. | `appending::emptying_a_log_tears_no_append` |
| After `kill -9` the mount never ended, and its programs hung. | A thread of the mount waited for the mount's own answer to `stat`, and kept `/dev/fuse` open. | That thread has its own table of descriptors, without the device. | none; the moment cannot be forced |

**Still open.**

- `: > log` can still tear a `write` that lasts over 2 s, if it is asynchronous or Linux hides its system call from the mount.
- A logger with `a+` that has read its own line gets `ESTALE` for reads once that line has been saved after another machine's.
- Dropping changed pages also waits for the mount itself, and may hang after a `kill -9` in the same way. That has not been seen.
