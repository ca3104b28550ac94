# `job cancel last` cancelled a colleague's job

**Cause.** `last` was the cluster's newest job. A job had an owner, but only calls that add tasks checked it.

**Fix.** Every call that changes a job checks the owner: stop, retry, remove, close and withdraw too. SQL's `CALL` runs with the store's credential,
so it checks the session's. `last` is the newest job with the caller's credential and login name.

**Options.** The credential alone would have left the bug for a lab that shares `access.toml`, which is how every cluster begins. The login name alone is not proven.
So the credential decides rights, and both decide `last`. Stores do not know credentials' names, so `jobs.owner` is the id.

**Older jobs.** A job of format 11 keeps the credential that it recorded. It has no login name, so it counts as `last` for anybody with that credential.

**Tests.** `roles::owners`.

**Cost.** A name in each job's row, and a signature of about 12 bytes on five calls. A task pays nothing.
