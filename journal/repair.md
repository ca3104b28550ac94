# Repair first, then serve

**Problem.** After [an unsafe recovery](forcing.md), partitions served while they sorted out what they had lost. Every message could cross the news of a loss, so each bug got a protocol of its own:
a recount of loans, doubts about reference counts, a record of moves, forgotten spreads, and a last walk by SQL from the command. Three known issues were left. A directory could keep two names.
Bytes from before a loss were never freed. And a revoked admin could start a recovery on a store that was cut off.

## Options

These rest on reasoning, except where a number is given.

| question | chosen | rejected |
| --- | --- | --- |
| Who starts it? | A file in each survivor's data folder. The store keeps the consent in memory for 10 s, and the command renews it | *An offline edit of each folder*: the survivors must end with one map, bit for bit. *A consent on disk, then a call*: whoever calls first chooses the map, and a backup brings the consent back. *The last command makes the map*: commands that run in parallel would make two histories |
| Which partitions are recovered? | All, under one number | *Only the stuck ones*: the others would serve until they heard, and the consents would have to agree on a list |
| What of messages in flight? | They are delivered, and only names, mail and deletions are kept | *Reset the streams*: that loses saved mail and names between partitions that lost nothing |
| When is a phase over? | After a wave of polls in which nobody has worked | *A barrier for each level of the tree*: a tree can be thousands deep, and a wave takes a tick or two |
| Which of two names stays? | The first that the walk accepts, with older names tried last | *Always the newer*: after two moves the newer name can lie inside the directory, and the sweep would then free it all |
| A directory with no name? | `/lost+found-INODE` | *Free it*: one lost move would destroy a tree that was saved long before |
| A file with two names? | Both stay, and both are counted | *Keep one*: that needs a row for every file, on stores that may be full |
| A cluster that an earlier release recovered? | It is repaired at its first start in format 12, and cancels no job | *Keep the old guards until an operator repairs it*: two names would stay by default, and so would the code |
| A failed check? | The cluster stays closed | *Warn and serve*: the next deletion might free another file's bytes |

**Numbers leap from where they are.** A recovery used to raise serial numbers to a fixed multiple of 2^36, and Raft terms to one of 2^20. A counter beyond that did not move at all.
Now a serial also rises by at least 2^35, and the recovery's number is chosen from the highest term.

**Memory.** Small values are counted in their own rows. The walk adds one row for each directory, and the count one for each large value on each bulk partition.
A partition takes no step while 256 KiB wait in its outboxes.

**Old clusters.** Format 11's rows about losses are dropped at the upgrade, and so are its messages about them. A partition that knows of any recovery asks for a repair instead.
If the upgrade has interrupted a recovery, that repair cancels jobs like any other.

## What went wrong

The simulator found replicas that differed, in 1 seed of the first 900 (147, with `--absences`). The file service keeps lists that last for one entry, and the repair skipped the step that empties them.
Emptying them when the repair ends was not enough: a replica that got that entry as a delta kept its old lists, and later lent a name that the others had not. Each entry of a repair therefore ends with `Occasion::FinishInRepair`.
After that fix, seed 147 passed, and so did 400 new seeds in each of the four modes of unsafe recovery.

A new invariant, that a name which comes back was lent, fired before a planted bug could give a wrong result. That hid whether the check of results works, so the invariant was left out.

## Measured

One run of a test build on a busy machine, with two stores in `/dev/shm`. A build of format 11 had recovered the cluster, and 40 MiB and 20,000 files had then been deleted. 100,000 files were left, each in its own directory.

| run | time | result |
| --- | --- | --- |
| The first start in format 12, until a listing was answered | 6.5 s | Blob logs fell from 92 to 10 MiB, and names from 243,008 to 203,008 |
| `node abandon` on stores that were over their memory limit and refused writes | 5.2 s | One store's peak memory rose from 164 to 167 MiB |
| The same, with both stores killed three times during the repair | not timed | `verify` passed, and deleting everything left no name and no blob |

## An independent check

### The changed tests

| old test | verdict |
| --- | --- |
| The three scripts in `checks/known` | The cluster tests that replace them demand as much or more |
| `undoing.py`, and the cluster and replication tests of `node abandon` | They only start the recovery in the new way, and wait for the repair. Faults and assertions are the same |
| `no_imposed_map_revokes_a_store`, `a_directory_with_two_names_is_shown…`, `recount.rs`, and the tests of doubts in `losses.rs` | Their request or state is gone. The replacements demand one name and freed bytes, which is stricter |
| `a_store_on_which_a_revoked_admin_revokes_the_stores…` | **Weaker**: nothing checked that a store stops when its own credential is revoked. A test does again |
| `no_loan_outlasts_a_second_unsafe_recovery…`, and `…outlasts_the_purge_from_the_lost_time` | **Weaker**: only random tests were left. Each has a scenario again, which passed at once |
| `shuffled_losses.rs`, the simulator's stories and planted bugs | Stricter in what they check: no row may be left. Two thirds of the shuffle's seeds delete no directory in the storm, and demand instead that none is lost |
| `format11.rs`, the recovered cluster | It drops no second name, so no committed test covers that across an upgrade. One run below did |

### What was tried

Reading found three bugs: [freed cycles](bugs/repair-frees-watched-directories.md), [split trees](bugs/repair-splits-a-rescued-tree.md) and [doubled locks](bugs/two-hold-a-lock-after-an-unsafe-recovery.md).
It found no uncounted reference. The kernel scenarios' `references.rs` fails for any table that it does not list, and compares all counts across a repair. It does not notice a new column.

Each row is one run of a test build on a very busy machine, with its folders in `/dev/shm`.

| run | result |
| --- | --- |
| `node abandon` with 1,000,000 files in 2,000 directories, on one survivor | 3.4 s, and no name or blob was lost |
| Five stores under a job. Three were lost while two lagged. Wrong lists were given, a survivor was left out, and two commands ran at once. Stores were killed in five phases, another was lost during the repair, and the abandoned ones came back. A worker and a mount stayed connected. A last repair ran over the memory limit | Files, logs and mail from before were whole |
| Six upgrades from `4637c3a`, killed amid eight jobs: with lagging replicas, a stale store, an empty store, and three after an earlier recovery. In three, the first start was killed seven times | `verify` passed, and programs' outputs, logs, files and mail were right |
| An upgrade while a directory had two names | The newer stayed, with its file |
| A Python function that `4637c3a` had queued | It ran in the new package, and gave the right value |
| 420 new simulator seeds with `--unsafe-recovery` | None failed. A further sweep of 100 was stopped after 150 s, with no result |
