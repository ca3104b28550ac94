# A withdrawn task waited for a partition that was down

**How it showed.** In a scenario of the kernel, two tasks of a growing job were withdrawn while they waited for `an input` on a partition that was down. They were not skipped until it was back, so their job could not end before that.
A Python `map` that raises or times out withdraws its calls in this way.

**Cause.** A withdrawn task is skipped at once if it is in its queue, or rests for a stranded file. Otherwise it is skipped where it would next start. Nobody looked among those that [wait for an outage to end](inputs-on-a-down-partition-take-all-slots.md).

**Fix.** [Withdrawal](../../crates/os/scheduler/src/procedures/withdraw.rs) looks there too.

**Test.** The kernel's `resting_readers::one_that_is_withdrawn_is_skipped_at_once_and_the_others_still_run`.

**Cost.** It applies from format 11.
