# The simulator: one runtime with paused time

**Problem.** The replicas have no I/O, but the client and the worker are ordinary async code. All of them
must run in one thread, repeatably, and fast enough for 100,000 seeds.

**Options**, weighed by reasoning alone:

- *A runtime for each simulated machine*, as turmoil has. Pauses and wrong clocks would then be exact for
  workers too, but every machine is stepped at every tick, also the idle ones.
- *A replaced runtime*, as madsim is. It needs a cfg for the whole build, and patched dependencies.
- *One tokio runtime with paused time*, and one calendar for all that is not a task. Time jumps to the next
  event. This is what we did. A paused worker is one whose loop is not polled and whose frames wait; what it
  costs is that workers' clocks cannot drift. Stores' can, which is the other side of the same inequality.

**Linearizability** is judged by Porcupine's Rust port. Its search doubles with each operation that has no
answer, so clients move to a fresh directory after 60 operations, or 5 of those.

**Rare paths without knobs.** A directory spreads after 1,024 visits, and a group spills after 2,048 tasks.
Rather than make those configurable, one transaction makes and deletes 1,040 names, and job files are
regrouped at random. The kernel that is simulated is exactly the one that ships.

**Planted bugs** hang on `debug_assertions`, not on a cargo feature, since building the workspace would turn
a feature on for the real binary too.

**Speed.** 6,000 seeds took 2,640 CPU-seconds, 0.44 each, on a 32-core machine with a load average of about
100. The profile is flat. A heavy seed takes about 3 s.

**Wrong guesses.** We expected the kernel, which was new and untested, to fail at once. Its one deadlock took
thousands of seeds to find (see [the bugs](bugs.md)). As many failures were the simulator's own as the system's. It took
the root directory's row for a leak; took a worker for idle while its slots were draining elsewhere; let a
crash take bytes that a later log write had synced; timed clients on a network that lost their frames for
good; and objected to two loans of one name in a directory that had been purged.

## What is simulated, in full

1. The seed draws 1, 3 or 5 replicas on up to 7 stores, 0 or 5 separate holders, 1 to 6 work partitions, up to 6 workers of 1 to 16
   slots, the workloads, the faults, and limits that are often tiny: checkpoints every 8 kB, no saved row or log tail
   in memory, one batch in flight. The timings that promises rest on stay as users get them.
   One seed in 64 is *heavy* instead, with 768 slots, jobs of thousands of tasks and floods of messages;
   `--heavy` makes them all so. One in 12 has ten times the fights over names, and no jobs.
2. For 60 simulated seconds, workloads run and faults strike.
3. Everything is healed. All that was begun must end within 120 s. Within 60 s more, every block must have exactly its copies.
4. Everything is deleted. Within 90 s every replica must have caught up, and no replica or holder may hold anything.

The seed also draws a *climate*, which says what faults there are.

| climate | faults | also promised |
| --- | --- | --- |
| calm | none | no slots are free for 2 s beside a ready task that fits them, but for the workers that are kept for wide tasks; no task waits for 1.5 s while there are slots for all; no task is reserved for 2 s; every global snapshot can be taken |
| failovers | one store at a time is killed, or loses power | no task runs twice |
| minority | one store at a time is killed (also with workers), paused, isolated or has its disk harmed; workers are killed, paused, isolated or told to leave | a dead worker's leases end within 10 s; no partition, and no client's request, stalls for 3 s |
| storm | up to four faults at once. All of the above, and: power cuts of everything; lost, repeated, late and reordered frames; one-way and partial cuts; slow and full disks; clocks that are days wrong and 1% fast or slow; killed submitters; a write on A and B only, with B rolled back and A cut off | |

Only in a storm does a cut lose clients' frames for good; otherwise they are retransmitted, as by TCP: in order, after
pauses that double from 200 ms, until the connection closes after 10 s.
Each climate keeps the promises of those below it. A crash loses the writes that were not synced, or all
but the first few of them. A power cut also tears a holder's unsynced blocks, and may undo its holes and deletions.
A separate holder fails as a store does, and is also drained. With `--bytes`, every seed has such holders, and most files are large.

**The rule on disks.** A disk is *harmed* when it is emptied, replaced by an old copy, has bits flipped in its volumes, or loses its logs or
its checkpoints. It stays so until its replicas have recovered, and its volumes are mended or replaced. Fewer than half as many disks
as a partition has replicas are harmed at once, since no promise covers more. An initial store's disk counts as harmed until it has joined. A storm begins during the bootstrap, and the milder climates after it.

With `--old-disks`, stores also lose power during the bootstrap, a disk goes back to any moment since it was made, and all stores but one are bootstrapped again until their disks are put back.
With `--twins`, a frozen store is replaced by one with an empty disk, and then wakes among the stores that lack the last writes.
With `--absences`, stores stay away and are excused within a second. At a step of that, a disk goes back in time and another store is cut off.
With `--gathering`, leaders let calls gather at any load, as they otherwise do only under some.
With `--retired`, nothing else happens but that the initial stores are replaced and boot again from older disks, within the cluster's reach or not. New clients must then find the cluster, or be refused.

### Workloads

- **Jobs**, up to three at a time: every generated shape, mostly regrouped at random so that much crosses
  partitions; tasks as long as a lease; effects and messages of several pages; graphs with tasks that fail, and
  their retry; tasks that race for a name; jobs that are cancelled or invalid. Each is then removed.
  With `--duels`, half of them are pairs of tasks that delete each other's inputs, so that only one can be done.
  With `--races`, half are tasks that all replace one file, and must do so in few attempts.
  With `--melees`, half read all over a tree while they swap its directories and files. The model of the files must explain what each task read.
  With `--uneven`, half are backlogs of tasks of very uneven length, width and priority, which fill the workers' reserves.
  With `--needs`, workers have memory, GPUs and labels, which the tasks of half of the jobs need.
- **Giants**, with `--giants`: lines of several sections, growing jobs whose partition messages need fragments, and runaways that outgrow the 4 MiB of room that stores then have.
- **Files**: clients that write, replace, read, make, move and delete the same few names, through any
  partition; and a directory that spreads while it is listed, and is deleted.
- **Messages**: senders, and two mailboxes in a row, with two receivers competing for each.
- **Global snapshots**, every second or so.

### Checks, and the planted bugs that they catch

| promise | check | planted bug |
| --- | --- | --- |
| saved means acknowledged | no two replicas, in any incarnation, apply different entries at an index; jobs finish without being sent again; acknowledged messages and files are there in the end; each replica has the bytes that its rows refer to | acknowledge before the fsync |
| a block keeps its copies | on the holders' disks: a copy that the owner counts as whole has every live block synced, and a block has a majority of its copies but for those that faults took; in the end the disks have each live block's copies, and no other byte | offer a block before its last holder has answered; sweep an open volume; drop a copy before its successor is whole; report a copy unchecked; punch no holes |
| an old or empty disk catches up first | the same | vote with an empty disk, or with a copy from the bootstrap; heed a life that has been replaced |
| retired stores serve no client that could know | a file that was written since they left is never missing | do not greet or call them; believe the first map |
| a result is recorded once | the audit of `verify`: digest, order, sleeps, slots, attempts, and files read back; one winner of each race and duel | accept a stale attempt; expire leases at an election; change a name that has a reader bit; skip a revocation; grant an intent on a name that another holds |
| one live lease | what workers really run: one worker a task, and each within its slots | do not fence; start a reserved task without its slots |
| no task waits in a reserve for long | in a calm, no reservation is 2 s old | never return one |
| reassignment in 10 s | timed from each kill | expire late |
| messages in order, exactly once | each mailbox's state is its whole history, and must match what senders were told | skip the dedup table |
| files are atomic, and a tree | [Porcupine](https://crates.io/crates/porcupine-rs) checks linearizability, against a model that shares no code with the kernel. An operation without an answer may or may not take effect; one that was refused must not | write a name that others have borrowed |
| a global snapshot is consistent | in an epoch's snapshots no batch is received before it is sent, each name and message is in one place, directories have no loop, and no worker has lent more than it has. What two processes saved in order is in order, and a forged stamp moves nothing | skip the freeze; save without asking for the epoch; believe clients' stamps; skip the streams' dedup |
| a minority answers nothing fresh | no request is granted that reached a replica while it could not hear a majority | read without a majority |
| replicas agree | fingerprints at equal indexes, of every checkpoint that is loaded, and after every delta; no delta fails to fit, and no sample differs; `Database::check` | apply a delta to tables that are too old, and so keep pages that have changed |
| deleting frees | no names, loans, lock requests, parked calls, blobs, blocks, messages, jobs, leases, batches or bytes of the blob log are left | skip a free |
| no client can cause a panic | garbled copies of real requests are run on a copy of the database | |
| a worker reads only its own tasks' mail | at each exchange, a stranger asks for the mail of one of its leases | |

A planted bug is a line or two in the real code, behind `wire::planted` for the database or `protocol::planted` for the services. That switch exists only with
debug assertions, so no release build can contain one.

### Changing the stores

With `--moves`, an operator joins, drains, removes and restarts stores throughout the storm, and a store counts as
dead after seconds, so that faults hit moves at every step. All the checks above apply. In the end every partition
must be at rest with its number of replicas, and every store must have the newest map.

With `--unsafe-recovery`, a majority of some partition is lost for good under load, after the others have lagged. The partition then goes on by
[unsafe recovery](../docs/operations.md#a-majority-is-lost). Data is lost on purpose, so less is checked: nothing panics or
hangs, the invariants hold, the repair passes its check though crashes and further recoveries interrupt it, deleting everything leaves no row, and a new job is right. With `--absences` as well, the stores that lag are excused first. Its planted bugs are
to reuse the streams' numbers, and to skip the recount of loans. With `--undone` as well, the lost stores go on with empty disks, and one later gets its old disk back.
Once it votes again it must agree with the others. The planted bug is to keep its log.
With `--bystanders` too, the only work is on files that share their blobs and volumes, of which some are deleted, moved and uploaded in the lost time and again afterwards. So are directories.
The others must stay whole, and an upload that is linked must be readable. Its planted bugs are to count only one reference to each blob, and to link old uploads.

### Overload

With `--overload`, nothing fails. For up to 10 s at a time all disks are slow, or one store, all stores or all processes
get no time; one worker process alone gets none for up to 4 s. All the checks above apply, and no task may run twice.

### Stutter

With `--stutter`, a worker process is killed while a leader is paused for 70 to 900 ms and woken for 50, again and again. Nothing else
fails, and the promises are those of the minority climate. Every seed has three replicas or more.
With `--lone-stutter` every seed has one, so [nobody can take over](stuttering-leaders.md). The same checks apply, but a client's request may also wait out the stutter's 11 s.

### Another application

An application gives `simulate` a `Setup`, which a seed can draw, a `Subject` that names its services, and a story. The story starts
its clients, and lets `faults::strike` at the stores and at those clients. Replicas' agreement, majorities, garbled calls and each
service's own `check` are watched without its asking, and `take_snapshot` gives it a checked global snapshot to look into.

[The bank](../crates/examples/bank/README.md) does this in `tests/bank/simulated.rs`. It checks that every global snapshot holds all
the money, and that in the end the books agree with what each client was told. Its planted bugs are to skip the streams' dedup, the
dedup table, and the freeze. Moves and unsafe recoveries need the operating system's cluster service, so the bank has neither.

## A sweep of 100,000 seeds

`8291d90`, in 40 minutes on a shared 32-core machine. [Its output](runs/sweep-8291d90.txt) has every count. The kernel, the replicas and the client have changed since.
[The journal](checks.md) lists the shorter sweeps of later commits.

| | seeds | failed | slowest reassignment | longest stall of a partition |
| --- | --- | --- | --- | --- |
| as drawn | `0..100000` | 0 | 7.70 s | 2.64 s |
| `--moves` | `0..3200` | 0 | 7.65 s | 2.36 s |
| `--unsafe-recovery` | `0..1600` | 0 | | |
| `--overload` | `0..600` | 0 | | |

Both times are with a minority harmed. The 100,000 had 668,249 power cuts of everything, 123,788 emptied disks, 714,068 tries at rolling back one of a
write's two holders, 5.5M elections and 12.6M deltas. The sweep before it, of `e42ed88`, failed 36 seeds; [the journal](bugs.md) has what they found.
