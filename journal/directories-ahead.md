# The directories above a new file travel ahead too

**Problem.** On [sixteen stores](runs/separate-machines.md) at 150,000 tasks a second, ready to started was 74 to 86 ms at p99, against a target of 50.
We asked the `tasks` table who waited. Of the 1.9% that took over 50 ms, seven in eight were of one stage: tasks that one writer wakes on many partitions, and that read its file.
Those that were woken together on one partition all started in the same entry, so they lacked a name and not a slot. And their waits fell into steps of about 15 ms, which is one *hop* there: a commit, and the way to the next partition.

The file itself [came with the news](lending-ahead.md). But a reader must resolve the whole path, and had never heard of the sample's directory. To borrow that took two more hops, or four
while the writer's partition still had the only copy: ask the home, recall, return, lend.

**Options.**

1. *Shorten the hop.* The round trip was 2 ms and an fsync under one. The rest is threads that wait for a core, on machines whose network is a tunnel. Not tried again; [no setting had helped](ready-to-started.md).
2. *Share a directory as soon as it is made.* Every sample would pay a round trip, though few spread. Not built.
3. *Let the holder keep a shared copy when it gives the only one back.* That spares the writer's partition, but not the readers, and needs a new record that snapshots and forcing must know. Not built.
4. *When the writer commits, offer the file's directories with it* (`5e137cb`). That makes two hops at most, from records that exist already.
5. *And when the writer starts, offer the directory that holds all its inputs* (`f16963f`). Its outputs are not known yet, but are mostly there too. The directory then travels while the task runs, and the readers wait for one hop. Chosen, together with 4.

**Measured** on nights of 4.5M tasks, as six jobs, in this order. These trials were not verified.

| | p99 of the jobs, ms | tasks of that stage that waited over 50 ms | the most CPU time withheld from a store |
| --- | --- | --- | --- |
| before | 61 to 86 | 75,947 | 51% |
| 4 | 43 to 51 | 31,834 | 38% |
| 4 and 5 | 39 to 98 | 18,085 | 48% |
| 4 | 35 to 63 | 18,869 | 37% |
| 4 and 5 | 29 to 43 | 3,192 | 24% |

One store's host withheld a quarter to a half of its time in all five, so 5 rests as much on the count of hops, which [a test](../crates/os/kernel/tests/scenarios/directories_ahead.rs) pins down, as on these.
The 98 was another stage, whose tasks all wait for news from one partition. That machine was replaced for [the final runs](runs/separate-machines.md#faults-at-150000-tasks-a-second).

**The price.** A partition that is lent a directory in vain keeps it for 30 s, and a rename must recall it. Each partition remembers what it has offered to whom, so the top of the tree is not offered with every file.
With that round's other changes the kernel runs 7% more instructions in a night, and [some shapes that cross much](runs/shapes.md#shapes-since-directories-are-lent-ahead) lost 8 to 14% of their rate; this change's part in that was not timed apart.

**Wrong guesses.** On one machine we had put the whole wait down to the disk, because it vanished on `tmpfs`. But that only made the five hops short. And we expected the burst of thousands of tasks to be short of workers; every partition had about sixty throughout.
