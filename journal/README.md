# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what went wrong.

- [The engine: our own tables on `raft` and `raft-engine`](engine.md)
- [Tables: rows in sorted copy-on-write pages, and no indexes](tables.md)
- [What the kernel costs](kernel-cost.md)
- [Followers take the leader's pages, and do not run its calls](patches.md)
- [The last fifth of a store's time](store-cost.md)
- [Names across partitions: borrow the row, instead of two-phase commit](borrowing-names.md)
- [Foreign files: copies under a seal, and writers placed by their outputs](copies-and-seals.md)
- [Slots: a whole worker stays at one partition at a time](moving-workers.md)
- [Where a task goes](placement.md)
- [Shapes from another hand](other-shapes.md)
- [Batching: two entries in flight, and no timer](batching.md)
- [How bytes reach the disk](bytes-to-disk.md)
- [Small tasks beside the bytes run](blocks-beside-tasks.md)
- [What removed nights leave in memory](memory-after-nights.md)
- [A store's threads and connections](threads-and-connections.md)
- [Telling a paused leader from a busy one](overdue-requests.md)
- [A worker that loses a partition is reborn](worker-rebirth.md)
- [Founding a cluster exactly once](founding.md)
- [Rejoining: every start is suspect](rejoining.md)
- [Membership: the map is the configuration](membership.md)
- [Leadership leaves a slow store](slow-stores.md)
- [Streams go round a partial cut](partial-cuts.md)
- [Forcing a partition back](forcing.md)
- [Mending damage](damage.md)
- [A patch that does not fit](divergence.md)
- [SQL: send the bottom of the physical plan to the images](sql-push-down.md)
- [Scalar subqueries run first, and travel as constants](sql-subqueries.md)
- [A worker's tasks are chained through their own rows](worker-lookups.md)
- [SQL: each session is a process](sql-runners.md)
- [Metrics and the dashboard](watching.md)
- [Computing the right answers](expected-results.md)
- [Jobs that grow](growing-jobs.md)
- [Python functions, beside Dask and Ray](python-functions.md)
- [A thousand nodes](thousand-nodes.md)
- [What stops the night on separate machines](separate-machines.md)
- [Less of a job for partitions that are behind](sparing.md)
- [The first runs on separate machines](first-runs.md)
- [The simulator's shape](simulator.md)
- [Roles: check at the socket, revoke through the map](roles.md)
- [Who starts a program](keepers.md)
- [Where a program's log is kept](logs.md)
- [A folder over files that never change](mount.md)
- [Bugs found by faults](bugs.md)

[`spikes/`](spikes) has the throwaway programs behind the choice of engine.
