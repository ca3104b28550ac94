# Two folders from the bootstrap began an empty cluster beside an excused store

**How it showed.** By reading, and then in a story. C had been [excused](one-store-missing.md). A came back on a copy of its folder from the bootstrap, as a machine's first image would be, and B on another, or empty.
They elected a leader and served empty partitions, though C was up, with its log and the newest map. Without the excuse they wait, and say that their logs are lost.

**Cause.** A bootstrap folder has lost nothing while no log of its partition has an entry. An excused voter is not asked, so the one log that had entries went unseen.

**Fix.** The map shows it as well: a partition of which some configuration has settled has committed an entry.

**Test.** `copies_from_the_bootstrap_do_not_begin_anew_beside_an_excused_store` in `crates/testing/replication`.
Beside it, `a_majority_of_empty_folders_loses_nothing_at_any_step_of_an_excuse` stands in for the simulator's `BootstrapAgain`, which is not dealt beside an excuse. That one passed before too.

**Cost.** None.
