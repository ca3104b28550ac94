# Leads about old disks

A model that fixed the stores went through these leads. Only the first was run.

**`moved-replicas-serve-again` did not happen.** Three stores were killed one after another, and each one's replicas were rebuilt on a new store. The three new stores were then killed,
and the first three started on their own folders. A client with the first access file got "unavailable" for a read and a write, after 20 s each. The last store to die knew a later map.
By reasoning, it takes old copies of the folders, and is then the known issue `retired-stores-revive`.

**`retired-stores-revive` is narrower.** `node remove` adds the remaining stores to the access file that it uses, and a client refuses a map that has never heard of a listed store.
The test is `retired::the_access_file_that_has_removed_them_finds_their_successors_and_is_not_misled`. A file that has other names for the stores is left alone.

The rest were not fixed then, and were [settled later](leads-settled.md).

| lead | why it was left |
| --- | --- |
| `old-copy-ends-the-wait` | It takes a majority of empty or old disks. The real folder must end the wait, and a store cannot tell it from an old copy. |
| `reset-stores-begin-empty` | All disks are old, and hold the same bytes as at the real first start. |
| `mixed-restore-serves-without-partition-0` | It takes a majority of old disks. Waiting for partition 0 would make every partition depend on it. |
| `clients-outlive-a-folder-restore` | All disks are old, and the runbook stops all clients first. |
| `log-end-damage-passes-for-torn-tail` | It takes damage to the only replica, or to a majority. [Torn and damaged entries leave the same bytes](bugs/log-end-damage-passes-for-torn-tail.md). |
| `unanswered-send-arrives-late` | The same client's next send now [withdraws it](bugs/send-overtakes-another-clients-step.md). For other clients, the late send had confirmed nothing, and its error says that it may yet take effect. |
| `procedures-depend-on-the-process` | No service asks for the process's agreed format, and the guide to formats no longer advises it. The cache of paths was not examined. |
