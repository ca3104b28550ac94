# A large fan-out blocked a stream for good

**How it showed.** The script `fan-out-blocks-stream`. Of 140,000 spawned tasks of 4 kB, half never appeared. Other jobs hung too, through `job rm` and a restart.

**Cause.** All of a commit's spawns for one partition were one partition message, which was larger than a frame.

**Fix.** [A message of over 64 KiB is cut into fragments](../cutting-to-size.md), and spawns into shares of 32 KiB.

**Test.** [`a_fan_out_travels_in_small_batches_and_each_child_appears_once_and_whole()`](../../crates/os/kernel/tests/scenarios/sizes.rs).

**Cost.** Streams have a new format.
