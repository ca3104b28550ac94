# Sound machines are called slow

This also covers `full-links-repeat-a-program` and `stalled-holders-rerun-a-sound-workers-programs`.

**Found by** a model that ran [240 virtual machines](../runs/true-bytes-on-machines.md#240-machines), and by two models that tested the verdicts.

**How it showed.** With no fault, twelve verdicts ran 559 tasks again, and `status` named over 30 holders. On 1,000 nodes it named 22.
The testers slowed all links alike, or stopped all holders for 3.5 s. The one machine that was saving then killed its programs and was named.

**Cause.** A machine's worst 1.6 s were compared with the others' best of the last ten minutes. In the 20 s around each of the twelve verdicts, that machine had lost 43 to 77% of its cores to the hypervisor.
A holder was named for any two lags within 80 s, however quick it had been between them.

**Fix.** A machine's or holder's best is compared with what others do at the same time. [The decision](../slow-machines.md#false-verdicts) has the rule.

**Test.** The stories in `crates/testing/sim/src/stories/sickness/unequal.rs`, and the tests in `crates/db/driver/src/rates.rs`. With the old rules put back, the four stories of sound machines fail. Both testers' scripts pass, once each. The 240 machines were not run again.

**Cost.** A link that was quick before is found slow after 6.4 s, not 1.6, and so attempts of up to 10 s are given up, not 5. A slow machine that works alone is not found. Partition 0 takes about 100 more calls a second while a large cluster moves blocks.
