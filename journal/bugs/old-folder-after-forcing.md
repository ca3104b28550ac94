# A folder from before an unsafe recovery brought undone data back

**How it showed.** `old-folder-after-forcing`: a store got its real folder back after an unsafe recovery. An undone file came back and an acknowledged
one was gone, or the replica never recovered.

**Cause.** Both histories used the same terms, so their logs seemed to match. And Raft never looks again at what a replica has committed.

**Fix.** Each unsafe recovery leaps to terms of its own, 2²⁰ apart. The leader of such a partition sends its log's outline. A replica whose last
commit is from before the recovery, and is not shown by that outline, [starts again empty](../../crates/db/replica/src/replica/history.rs). Its log,
checkpoint and blob log are kept in `damaged/`, since they may be the only copy of the lost time.

**Test.** `a_folder_from_before_an_unsafe_recovery_brings_back_nothing_that_was_undone` in `histories.rs` in `crates/testing/replication`;
`what_an_unsafe_recovery_has_undone_is_set_aside_when_its_folder_is_back` on real processes; the simulator's `--undone`, which catches the planted
`KeepUndoneLog`.

**Cost.** Protocol: some bytes in each append of a partition that has had an unsafe recovery. `damaged/` keeps its disk until the operator deletes it.
A replica that merely slept through the recovery may be set aside too, and is then copied whole.
