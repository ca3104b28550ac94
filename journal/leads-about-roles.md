# Leads about roles and Slurm that got no fix

A model judged these by reading the code. It built none of the options. Those about who may get in [have since been tried](leads-settled.md#who-may-get-in).

**Two are rights that a role has on purpose**, and have left [the list](open-leads.md).

- `any-role-fetches-file-bytes`: every role may read every file, and [what is private is encrypted](private-content.md).
- `writer-spoils-anothers-upload`: every writer may delete or replace any file, [and gains no more by this](bugs/blocks-under-anothers-upload.md).

**The others stay open.**

| lead | the option, and what speaks against it |
| --- | --- |
| `cut-off-store-admits-revoked-credential` | Such a store cannot know. It could refuse everybody, but `status` and an unsafe recovery need it just then. `roles::revoking` shows that a revoked admin gets in there, and can change nothing |
| `sql-url-shows-password` | The URL could name a file of passwords. That would be an admin's secret which no worker hides from its programs. `sql --psql` shows no password |
| `slurm-user-name-is-believed` | People share credentials, and one person may have several, so nothing proves a name. One try showed it. A queue's credential is in `jobs.owner`, and [no forged record hides the caller's](bugs/submitter-makes-anothers-slurm-jobs-vanish.md) |
| `slurm-variables-stay-on-stores` | A failed task keeps its work, so that it can be retried. In one try, no view or table of tasks showed them, or the script, to an observer or another submitter |
| `old-jobs-have-weak-owners` | Format 11 recorded no login name. To pass over its jobs would end `last` for their true owners |
| `unread-answers-exhaust-a-store` | A bound for each credential closes connections, and thousands of honest workers share one. Nobody has measured what they need |
| `interrupted-array-stays-pending` | `sbatch` could cancel its elements on a signal, but not after a kill or in an outage. None of them runs, and `squeue` says why |
| `wrong-task-waits-for-second-opinion` | Only another worker can tell a wrong task from a broken worker, and [a time limit fails sound tasks](broken-workers.md). Slurm's jobs [no longer wait so for their own mistakes](bugs/bad-job-waits-for-a-busy-worker.md) |
