# Adding stores showed the administrator's key to running programs

**How it showed.** On a local cluster, a submitter's program that was running during `up --add-stores` could read `access.toml`, `worker.toml` and `observer.toml` from then on.

**Cause.** The command adds the new addresses to those files by replacing them, and a file that is replaced loses its cover.

**Fix.** They are saved as [new credentials are](running-program-reads-a-new-credential.md): into `issued-credentials`, which is hidden from the start. A link takes the old file's place in one step.

**Test.** `cli`: `the_access_files_stay_hidden_from_a_running_program_when_stores_are_added`.

**Cost.** The three files are links afterwards, so `mv` moves only the link.
