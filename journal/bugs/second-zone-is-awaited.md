# A large write waits for the only store of a second zone

**Found by** the simulator, with `--seed 6 --moves --raise`, on the merged fixes.

**How it showed.** A write took 4.3 s while one of three stores was cut off. The simulator allowed 3 s.

**Cause.** Two stores were in `west`, and the third had no zone. Since format 15, a writer's own opinion of a holder never costs a volume its second zone. So `place_safely` gave the store back until partition 0 had called it silent.

**Not changed in the product.** The other choice confirms a write that one zone's loss destroys. The simulator allows such a write `silent_after` more, which is still within the promised 8 s. [Another model judged that](../changed-tests.md#three-later-changes).

**A wrong guess.** The first allowance did nothing: it took the holders inside the stores for separate ones.
