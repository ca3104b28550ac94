# Tuning the kernel

> Tuning did not reach the target. What removed the factor of three was [followers that do not run calls at all](patches.md).
> A finger and a search in strides were [kept later](cold-rows-in-groups.md), when they could be measured.

**Problem.** The first whole system spent about 100 µs of store CPU on a task of the night, against a
target of 50. Profiles put three quarters of that in the kernel, which each of three replicas then ran, and 2% of
the shard threads in Raft.

**How it was measured.** `cargo bench -p tablestack-kernel` runs 16 partitions on one thread, with no I/O.
Times are from 8-core virtual machines that were otherwise idle, and differ by 10% from run to run.
Instruction counts are callgrind's, and exact. A load that misses the cache costs 170 to 215 ns on those
machines, already at a working set of 16 MB.

| change | effect on one replica | kept |
| --- | --- | --- |
| the first version (`a01566d`) | 26 µs, on a busy machine | |
| [shortcuts](../crates/os/files/src/tables/path_cache.rs) for names, and [bags](../crates/os/scheduler/src/tables/mailbags.rs) for mail | 18 µs on the same; 15.6 to 18.0 on idle ones; 41,000 instructions | yes |
| leases found by a list of tickets; cheaper paths; a search in strides; a finger on the last leaf | 14.3 to 17.2 µs | the first two |
| a binary search with branches, or without; leaves of 2 kB, or 4 | all 12.1 to 17.7 µs, in no order | no |
| one unit of code generation, and thin LTO | 13.1 to 15.8 µs; 37,000 instructions | the first |
| the system's allocator for mimalloc | 16.5 to 19.8 µs, against 13.1 to 15.8 | no |
| followers apply 50 to 200 ms of log at once, so that their caches stay warm | 9.1 to 9.6 µs, against 10.0 to 12.5 entry by entry | no |
| an encoder that pushes short numbers, and calls no `memcpy` for them | as many instructions; 12.5 to 14.0 µs against 12.8 to 15.1, in four pairs on a busy machine | no |

The losers were changes of a few lines, and were not committed. Lazy followers were tried only as a replay
in the benchmark: they would save a tenth of the store's CPU, and add their lag to every failover.

**What is left** is flat. Lookups of names are a sixth, and nothing else is over 3%. A task is visited when it
is submitted, at each message, at its start and at its commit. Those are 100 ms apart, so every visit finds
its rows cold. A task that only sleeps costs 2.9 µs, and one with dependants 4.2, so the night's cost is in
its files and mail. With all 32 virtual cores busy, each replica takes about 22 µs.

**Long names.** With 120 bytes alike at the start of each, the night took 132,000 instructions a task, since names were compared in a loop.
With `memcmp` for long ones it takes 57,000 (`b7f21be`).

**Wrong guesses.** We took the tree's search for the cause, since it led every profile. It was only where the
misses landed, and three better searches changed nothing. And we designed for 5 µs a replica, by counting
lookups at 60 ns.
