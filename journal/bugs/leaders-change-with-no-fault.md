# Leaderships moved with no fault

**Found by** a model, in the logs of [runs on separate machines](../runs/true-bytes-on-machines.md#240-machines).

**How it showed.** Nine evenly busy stores made 110 transfers in 800 s, and with the returns 221 changes of leader. Sixteen stores made 4 to 12 in each run. Nine stores under 1,000 nodes made 22 to 25 a minute, most of them in bursts for one slow write, also after the job had ended.

**Causes,** by those logs and the machines' samples.

| transfers | what the store saw | why the successor was no better |
| --- | --- | --- |
| 65 | a delay of 29 to 340 ms | The rule needed as little as 0.4 s of it. Most such stores got their leaderships back at the earliest moment, so the delay had passed. Seven of the nine stores had such moments |
| 20 | a delay of 0.45 to 0.9 s, on two occasions, which rose with the clock as that of one slow write does | A write that is under way counts as the delay, so one write of 0.45 s was enough |
| 25, and most on sixteen stores | starvation, while the hypervisor withheld 45 to 60% on average | Above 60% in 0.4 s all stolen time crowded a store, and below that none did. So a store at 62% seemed starved beside one at 50%, and well again after its next dip |

**Fix.**

- A beat of slowness counts by its delay, and no longer by its ratio to the successor's: in full at 400 ms, and while the thread's calls gather for no less than a fifth. So 80 ms must last for 7.5 s, 200 ms for 3 s, and a second for 0.6 s, and one write must take a second. Without such calls, 1.5 s are always enough, and entries that are held up on a link count as before.
- Stolen time starves a store only if its mean over about five seconds is above 60%. It always counts as crowding, so a successor with nearly as much is no refuge, and a starved store stays so until its steal has really gone.

| not built | why |
| --- | --- |
| Compare with the successor's worst recent delay | Each store had one or two such moments in 800 s, so the successor would mostly have had none |
| The same patience for all threads | A chain or a mount waits for each commit, and would lose seconds more |

**Cost.** A busy store whose disk adds 80 ms keeps its leaderships for 7.5 s, and not for 1.5 s or less.

**Tests.** `one_slow_write_moves_no_leader`, `delays_that_pass_move_no_leader_whose_callers_can_wait`, `a_delay_that_lasts_moves_a_leader_whose_callers_can_wait_and_the_worse_the_sooner`, and the two of steal in `starvation.rs`.

**What is left.** On another cluster of 1,000 nodes, with the fix, the stores logged 45 transfers in a bad night of 300 s, against 89 in one of 240 s before. Seven of the 45 took a slow disk's leaderships away within eight seconds. A sick night had 7, against 11.
These are single runs with faults, on other machines. So transfers are fewer, but have not ended, and the lead of this name stays open. Sixteen stores have not been run again.
