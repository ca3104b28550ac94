# A bank, to show that the database stands alone

**The problem.** A layer that has one user knows more of that user than its names show. To find out whether `crates/db` is free of the
operating system, we needed a second application that is replicated, simulated and queried in SQL.

**Money in flight.** One query over a global snapshot was to find all the money, also in the middle of a transfer.

| option | why, or why not |
| --- | --- |
| a row at the payer until the payee acknowledges | Between the credit and the acknowledgement, a snapshot counts the money twice |
| counters of all that each partition has sent and received | The total then follows from each partition's own invariant. It is right in any set of snapshots, and so shows nothing of the cut |
| a row for each debit and each credit (chosen) | Money in flight is a debit without a credit. A credit without its debit makes the total wrong, so the query tests the cut. No acknowledgement is needed. The two tables only grow |

**The simulator became two crates.** `sim-core` has the world and the database's promises. The operating system's `Scenario` still
draws everything in the order that it did, and hands the world a `Setup`, so each seed keeps its cluster, limits, faults and workloads.
The faults on workers stayed in the core behind a trait, since some strike stores and workers at once; the bank's tellers take them too.

**What the bank asked of the database.** One function: `System::has_lost_entries`. After an unsafe recovery a refund may find no
debit, and a procedure must tell that from a broken invariant.

**What it showed to be missing.** Adding, draining and abandoning stores and revoking credentials are procedures of `os/cluster`, so an
application without the operating system cannot change its stores. And each program must join the store to the SQL service itself,
which takes about twenty lines.
