# Checking the holders' protocol

**The problem.** Raft used to keep large files safe. Now a protocol of our own does, in which a holder deletes bytes on an answer that may be old.
Readers fall back on other copies, so a test that only reads files back sees nothing until the last copy is gone.

## What we chose

**A model, for the rules.** `crates/testing/model` has one block, four holders, late and repeated messages, two disk faults and any number of moves.
It has 1,155,943 states, takes 8 s on a busy machine, and finds eleven planted bugs. Nine are the design's. Two are rules that the design lacked:
a holder must sync before it reports a copy whole, even if it has fetched nothing, and it must refuse a `Put` once it has swept the volume.

- The first model followed the design, with a *leaving* holding and two numbered moves: 720,657 states. The owner was built with a simpler rule, so the model was rewritten to match.
  One bit, "this report still has the holding's number", replaced the numbers, and with them the bound on moves.
- The crate is outside the workspace. stateright turns on two features of `ahash`, which would rebuild DataFusion in every checkout.

**The simulator, for the code.** The holder is asynchronous code over a `Disk` trait, so the simulator runs it as a task, like a client. We considered a state machine
with effects, like the replica's. That would have needed its own retries and routing, which the driver already has.

The checks look at the disks. At each new state of an owner, a copy that counts as whole must have every live block *synced*, unless a fault has touched that copy.
A replaced disk is detected by a count of its changes, so every older fault and story that swaps disks needed no change.
Five bugs are planted in the real writer, holder and owner. Each is caught within three seeds.

## What was found

| by | finding | now |
| --- | --- | --- |
| reading | A holder on an empty disk took a `Put` before its first review, and then never reported the open volume's earlier blocks missing | Every volume that is open at a holder's start closes |
| reading | Stores that were bootstrapped again by mistake would have told separate holders to delete the old cluster's files | A holder's folder names its cluster |
| reading | A reader could call a block lost that had moved between two of its requests | Denials count only if the owner then names the same holders |
| reading | A volume whose writer had shunned the other zones kept all its copies in one zone for good | It gets a copy in another zone when it closes |
| seed 1 | Once three holders were gone for good, the cluster took that for a network outage for ever, and **repaired nothing** | An outage only delays a death |
| old stories, ported | Readers of a dead holder kept their slots for 8.4 s, against under 6 s before; readers of a paused one ran again; a writer sat 5 s on a dead connection | Each meets its old bound |

After those fixes, 708 seeds passed: 120 with `--bytes`, 150 more with `--moves`, 80 with `--old-disks`, 80 with `--unsafe-recovery`, 60 with `--bystanders`, and 218 as drawn. So did 360 new `--bytes` seeds on the later code.

The simulator does not migrate. So 12 clusters of the real `4637c3a` were killed under writes and deletions: with a store behind, in the middle of a drain, with one replica,
and after an unsafe recovery. Each was then killed twice during its upgrade. Every acknowledged file read back right, and deleting gave back every byte. Three of the clusters also had each store emptied in turn.

## Wrong guesses

- The planted bug "link an upload from before an unsafe recovery" was no longer caught. Short content now lists its blocks in the linking call, and has no upload. The story now uses both ways.
- `a_task_that_kills_its_workers_fails_and_takes_no_other_with_it` began to fail, and it writes no file. Heartbeats had shifted its random order. It allowed 600 s for eight probations,
  which last four times each task's longest lost attempt, and now added up to thousands of seconds. It now waits for them, up to their sum.

## Not covered

The model has one block, and no recovery. The simulator has no zones, no tunnels, no restored backup and none of the real disk's code. A large file that was deleted in the time that an unsafe recovery loses comes back without its bytes, and is reported as lost. If its owner had kept the deletion, it once had no row in `blocks` and no warning; the repair now lists it in `lost_uploads`.
