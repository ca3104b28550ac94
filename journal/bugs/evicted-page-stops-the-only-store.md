# One bad sector stopped a cluster with one replica for good

**How it showed.** By reading, and then by writing over 4 KiB of a running store's packs. `verify` stopped the store, and every later start refused.

**Cause.** A running store used to mend its checkpoint from memory. [An evicted page](../rows-beyond-memory.md) could only come from another replica.

**Options.**

| | why not |
| --- | --- |
| let only that call fail | A procedure has no undo, and its entry is in the log |
| evict nothing from an only replica | History would be bounded by memory again, and a start would still refuse |
| write each pack twice | It doubles the checkpoints' disk |
| parity | Chosen. It takes a sixteenth of a large pack, and nothing where there are other replicas |

**Fix.** After each checkpoint, a partition without other replicas gives its new packs [a file of parity](../../crates/db/store/src/disk/packs/parity.rs). That mends one stretch of up to 32 KiB in each MiB, also at a start.
The page's hash is checked as always, so bad parity can do no harm.

**What is left.** Wider damage still stops the store, and so does damage to its log or its manifest while it is down. The scrub does not read the parity.

**Test.** `an_only_replica_mends_bad_sectors_by_itself_while_it_runs_and_at_a_start`, and `an_only_store_outlives_a_bad_sector_in_each_pack` among the cluster tests.
`the_only_copy_is_not_set_aside` now deletes the parity too, since its store would otherwise mend itself and start.
