# With one store of three away, a restart of a second stopped everything

**How it showed.** `one-store-missing second-restart`: store 3 died, and 15 s later store 2 was restarted in good order. The two answered 0 of 20 reads
and writes. `status` advised `node abandon`, which cancels every job.

**Cause.** A replica that starts may have an old disk, and must [hear all](../rejoining.md) who may hold one of its promises. A dead store stayed one of those for ever.

**Fix.** A voter that its leader has not heard for 10 s, and that the map calls silent, is [excused](../../crates/db/wire/src/excuses.rs). A majority stays as large as it was,
but must be found among the others. So no minority commits, every later write is on as many disks as before, and the absent store need not be asked. Of five, two can be excused.

Simply dropping the voter, and adding it again later, loses writes with only one disk harmed. Of {A, B, C}:

- *Dropping.* A commits with C, which has just come back, while the map without C is on its way. A loses its disk, starts with that map, and asks only B.
- *Adding.* A and C commit with the new map, which B lacks. A goes back to a copy from before it, and asks only B.
- If C can be elected with A's vote while it is no longer asked, A can forget that term, and the term has two leaders.

So an excuse has three steps: from commits, from elections, from recoveries. Each is a configuration that must settle on A *and* B, and they are taken back in the same way.
For that C must know of every [life](store-runs-twice.md) that began without it. It need not have caught up, which keeps the price below short.

After a restart before the excuse, or a power cut from which a store never returns, no rule can help: a person must vouch for the other disks, by starting that store with an empty folder.
`status` now says that first. `[moved]` in `store.toml` gives any store a new address without a majority. `node drain`, `remove` and `settle`, and `store --join`, say what they wait for.

**Test.** `absences.rs` in `crates/testing/replication` has a story for each case above, and random ones with faults aimed at the steps. `absences.rs` in the cluster tests has
the script, and the advice followed to the letter. The simulator has `--absences`.

**Cost.** Availability: if a store was only cut off or paused, for over 10 s, and another of three dies before the first has been back for about a second, the two that are left cannot go on.
They could before. They wait for the dead one, which may come back empty.
No rule can give both. Were A and C to commit without B, then A might go back to a copy from the time of the excuse. It and B would hold and hear just what they do after a restart with C away, and must then serve.
Two empty folders of three no longer stop a partition if one is the excused store's, which had nothing that is needed.
Two old copies of three, both from a time when the third was excused, used to be outvoted by it, and now serve. So after a restore, a store whose folder is not in the backup must start on an empty one.
Format and protocol: a field in each partition of the map, two in a leader's report, and two kinds of event.
