# A worker without descriptors keeps taking tasks

**Found by** a model, in [the sick night](../runs/bad-and-sick-nights.md) on a thousand nodes.

**How it showed.** Two such workers took 150 tasks in 90 s, and kept each for 15 s before they gave it back. They had the night's last tasks, so it ended 30% late.

**Cause.** The worker did not know its own lack of descriptors from a fault of the holders. A partition sets such a worker aside only while its latest tasks have all failed, and takes it back as soon as it finishes one. Tasks with small files need no new connection, so many did.

**Fix.** After an attempt has met that error, the worker's process begins no task until an examination passes, and an examination now needs a descriptor. Meanwhile it returns each task at once as its own fault, so it is set aside and named.

**Test.** `a_worker_without_descriptors_is_set_aside_until_it_has_some` in `crates/cli/tests/cluster/programs/broken.rs`.

**Left.** The tasks that it takes before the first one gives up still lose 15 s.
