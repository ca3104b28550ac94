# Tasks shared a temporary folder

**How it showed.** `exec-tasks-share-a-temporary-folder`: eight tasks that used `$TMPDIR/part` all saved one task's data.

**Cause.** Programs inherited the worker's `TMPDIR`.

**Fix.** Each attempt has a second folder, which is emptied and renamed as the first is. Under a long `--scratch` it is reached through a link in `/tmp`, since the path of a socket has at most 107 bytes. A path through `/proc/PID/fd` would leave no litter, but does not work under `--run-as` or in containers.

**Test.** `cli`: `each_attempt_has_an_empty_temporary_folder…`.
