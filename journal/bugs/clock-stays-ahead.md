# One slewed clock put the cluster's clock ahead for good

**How it showed.** One store's clock was 5 s behind, and was slewed right at chrony's rate of a twelfth. The cluster's clock was then 5 s ahead, and `make` on the mount called a stale result up to date.

**Cause.** Slewing speeds up the monotonic clock too. Every store moves up to the highest stamp that it hears, so the cluster's clock ran as fast as the fastest store's, and nothing took a lead away. A store also read its wall clock only when it started.

**Fix.** A store runs its clock an eighth slow once that has been over 50 ms ahead of the second highest wall clock for two seconds. Stores reread their wall clocks. `status` and an alert warn of skew over a second.

| option | why not |
| --- | --- |
| Set the clock back | Cold starts, and the order of causes and effects, need a clock that never goes back |
| Ignore a stamp that only one store supports | An effect could be dated before its cause |
| Use `CLOCK_MONOTONIC_RAW` | It ends the slewing, but the fastest oscillator then gains for ever |
| Run 1% slow | A slewed store gains 8%, and a lead of 5 s would last eight minutes |

**Cost.** While the clock is braked, durations are an eighth too short, and clients' calls wait for the stores' clocks. So a lead of over a day is kept, and [files are dated apart from it](far-clock-dates-files-in-the-future.md). Leases count ticks and snapshots count epochs, so neither changes.

**Test.** `clock/tests.rs` in `crates/db/replica`, `clocks` among the cluster tests, and the simulator's wrong clocks.
