# Old behaviour lives in one frozen crate

**Problem.** A store takes no checkpoint when it stops, so every folder of format 11 ends in entries that must be replayed. Each replica replays a different suffix, and all must reach the same rows and pages.
[Guards in the live procedures](versioned-formats.md) saw to that. Three small, unreleased formats had cost 112 sites in 51 files, and the redesigns of bytes, names and queues would have kept every old mechanism alive.

**Options.** No figure decided between them.

| | built | why not |
| --- | --- | --- |
| a guard in each changed procedure | for formats 9 to 11 | No mechanism can ever be deleted, and each author must reason about old entries. A forgotten guard makes replicas differ |
| moving only the replaced procedures to a module of their format | no | They call live helpers and edit live tables, so a later change to either changes the replay unseen. Even a row's size decides where pages are cut |
| the old binary takes a last checkpoint | no | `4637c3a` has no such command, and ticks keep its logs growing |
| shipping the old binary inside the new one, as TigerBeetle does | no | That binary would need the same command, and every build would compile two trees |
| one replica replays with live code, and sends the others its checkpoint | no | The replicas agree, but an old entry can then end otherwise than its caller was told |
| a frozen copy of the engine and the services | yes | Chosen |

**The choice.** `crates/os/format11` loads old checkpoints and replays old entries. At a partition's first entry of format 12, its rows pass to the live tables through a checkpoint in memory, which has only the fields that both sides know.
So an unchanged table needs no conversion code, and a grown row needs no pinned leaf size. A test of the layers lets only the kernel see the crate.

**Cost.** The copy has 16,000 lines, without reads, pushes, SQL, invariants or tests. A live entry pays a check of an `Option` for each call. Neither that nor the handover was timed by itself.

**Formats 8 to 10** are refused. Two things were not as simple as raising `OLDEST_FORMAT`:

- `4637c3a` marks a folder as format 11 as it starts, but its checkpoints follow up to 375 s later. A check of the marks alone would replay entries of format 8 without their guards.
  So a store also reads each checkpoint's header and each log's first entry. `raft-engine` has no read-only mode, and gets a file system that drops all writes.
- The map's file, waiting batches, tasks' work and blobs' checksums are never written anew. Refusing them would refuse the folder for ever, so their old encodings stay.

**Trials**, besides [the recorded clusters](../docs/formats.md#the-test). All ran on a busy machine.

- `4637c3a` was killed with 114,490 or more of a night's 200,000 tasks done. A development build of format 12 had the cluster healthy in 2.3 s. The job ended and was verified, with its 399,989 files.
- A cluster of format 8 ran for 15 s under `4637c3a`. Format 12 refused it for an entry in a log, and the folders' hash stayed the same. After ten minutes more, with default settings, it opened, and its job, file and mail were right.
- `scripts/carry-over` took 306 files, 305 messages and two mailboxes' states from `7d4ea00` to `4637c3a`, and to format 12. Each of its steps was killed once and run again, and everything arrived equal.
  It starts a process for each file and up to three for each message, so it suits thousands of them, and not millions.

**Not needing this again** is the subject of [rolling upgrades](rolling-upgrades.md). We began a last checkpoint at each clean stop, with a mark in the folder, so that format 13 could demand the mark and run no old entry. It was left out, untested, for three reasons.
A killed cluster must open too. Stores stop at different entries, so the next release would have to find the furthest checkpoint among all of them. And a stopping store would answer nothing for up to 5 s, with its connections open.

The checkpoint at a clean stop is [an untested patch](spikes/last-checkpoints.patch) on `22eda35`.

## Editing beside frozen code

These were the rules for writing format 12, whose predecessor is frozen. They will apply again to the next release that freezes one. At the handover, tables and columns are matched by their order.

| to | do this |
| --- | --- |
| change what a procedure does | Edit it in place |
| add a column, or a field of a nested type or of a partition message | Give it `#[serde(with = "Since::<12>")]`, at any place among the fields. Older data has its `Default` |
| add a table, a variable, a nested group or a service | Give it `#[since(12)]` in `#[derive(Tables)]` |
| add a variant to an enum | Put it at the end |
| add a procedure, or a type of partition message | Use a number that was never used |
| remove a table or a variable | Delete it, and mark its frozen twin `#[dropped]` |
| remove a column | Delete it, and mark its frozen twin `#[serde(serialize_with = "dropped")]` |
| change a column's type or a table's key | Remove the old one, add a new one, and fill that in `convert` in `upgrade.rs` |
| fill a new table from rows that stay | Do that in the service, on `Occasion::Upgraded`, which follows `convert` |
| remove or change a partition message | Give it an arm in `translate` in `upgrade.rs`, since old ones can wait in outboxes |

**Never change what the frozen code does**, even to fix a bug: repair the bug's rows in `convert`. Only these edits are allowed there:

- marking a table or a column as dropped;
- making an item public, or adding an accessor, for `upgrade.rs`;
- copying in, unchanged, a type that it shares with the live crates, before the live type changes;
- following a renamed item or a new lint.

| container | what becomes of an older one |
| --- | --- |
| a page of a checkpoint | The frozen code loads it. The first checkpoint after an upgrade writes every page anew |
| an entry of the log | The frozen code runs it, so it sends and saves what it did the first time |
| a batch of partition messages | It waits in its outbox as it is, and is decoded in its own format |
| a value that lies encoded in a row: a task's work, a bag of its messages | It is decoded in its own format |
| a small file: the folder's identity and map, a log's salt, a checkpoint's manifest | A store checks all of these before it writes anything. Then it marks the folder and its logs as current |

Format 11's logs are files of `raft-engine`. That crate and `raft` are pinned exactly. Format 11's bulk partitions stay, as the owners of their volumes, and get no new ones.

| recording | is |
| --- | --- |
| `stopped`, `killed` | a cluster in mid-job, with jobs in every state, names on loan, mail, logs, small, large and deleted files, and an upload under way |
| `format8` | such a cluster of format 8, which must be refused |
| `upgraded` | that one, after ten minutes under format 11 |
| `recovered` | a cluster after an unsafe recovery, which has left some files two names |

**Format 12** was released with 0.2.0, and is [recorded](../crates/cli/tests/recording/record.py) in the same way, with a backup besides. Its logs are replayed by the live procedures, so those may change only under a later format.
