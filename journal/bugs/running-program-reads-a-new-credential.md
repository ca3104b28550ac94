# A running program could read a credential that was issued beside it

**How it showed.** `running-program-reads-a-new-credential`: on a local cluster, a program read an administrator's key that was issued while it ran.

**Cause.** Only files that exist when a keeper starts can be covered. To cover the whole folder would hide the user's other files, and a cover that is added later misses a program that has made a namespace of its own.

**Fix.** A worker whose file lies beside `authority.toml` makes the folder `issued-credentials` there, and hides it from the start. If that exists, `credentials issue` writes into it, and `NAME.toml` is a link.

**Test.** `cli`: `a_credential_that_is_issued_while_a_program_runs_is_hidden_from_it`. Python: `a_running_function_cannot_read_a_credential_that_is_issued_beside_it`.

**Cost.** On such a machine `mv NAME.toml` moves only the link, and `rm` leaves the key, beside the authority's. Each keeper makes one more mount.
