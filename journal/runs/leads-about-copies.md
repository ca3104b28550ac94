# Leads about copies that needed no fix

Each try ran on a development build, with its nodes as separate processes.

**`replaced-holder-still-takes-blocks`.** One of three holders was paused in the middle of a put of 40 MiB, and a clone of its folder took over. It woke while the stores were paused, and took the other 20 MiB.
But the clone had reported the open volume as lacking at its start, so that copy never counted, and `status` exited with 1. When it exited with 0, the clone and both others had all 40 blocks. One run.
That is the state of any file which is written while a holder is down.

**`holders-do-not-check-a-writers-cluster`.** A put was paused halfway. The stores were emptied, bootstrapped with the same credentials and addresses, and restored. The put woke, and the new holders took 20 MiB from it.
Only an owner confirms a file, and the put exited with 3 without one. The restored file read back right, and the stray blocks were freed. One run had the put's open volume in the backup, and one did not.

**`short-voter-leaves-one-copy`.** By reasoning. The voter has no room for the bytes, so no design gives those files a second copy that is up. The other choice is [to serve nothing](../bugs/short-voter-blocks-deleting.md), with the same copies and no way to make room.
The dead store still has its copy, the voter acknowledges no new bytes that it lacks, and `status` exits with 1.

**`failed-repair-keeps-cluster-closed`.** By reasoning. The check fails only after a bug in the repair, and none is known. Serving then [could free another file's bytes](../repair.md#options).
