# Leadership leaves a slow store

> Since then, [late commits and a lack of CPU count too](overload.md), [load alone moves no leader](load-moves-no-leader.md), and [a busy store's delay must last](bugs/leaders-change-with-no-fault.md).

**Problem.** A leader commits only what its own disk has, so that it can serve every committed byte, and every
entry crosses its link. One slow store thus slows all that it leads, though a healthy majority stands by. The
first rule moved leadership only off a disk that finished nothing for a second.

**Options.** This choice rests on reasoning and on [scripted tests](../crates/testing/replication/tests/scenarios/slowness.rs), or *stories*. The thresholds were not tuned.

1. *Commit without the leader's disk.* It does nothing for a slow link, and the leader's tape would lag its rows.
2. *The leader compares its followers' acknowledgements.* It cannot tell its own slow link from two slow followers.
3. *Every store times its own disk and its best link*, leading or not, and followers tell the leader.

**Choice.** 3, with medians of seven samples. A leader hands over after 1.5 s at three times a follower's delay
plus 15 ms, and is handed back only under twice plus 10 ms. A store can be fast as a follower and slow as a leader,
as with a thin uplink, so it also waits 10 s, and twice as long after each relapse.

**Measured.** On a machine with a load average near 200 on 32 cores, where all stores were slow alike, a 95 s night
with restarts and moves had no handover for slowness. There, a store that got SIGTERM had handed over its 7
leaderships after 0.12 s, and the next its 14 after 0.32 s.

With 80 ms added to each fsync of one store, under a night paced at 2,000 tasks a second, its 7 leaderships had
left within 4 s, the rate was back, and none returned in the 12 s that the disk stayed slow. All 7 went to the same
store, though, because the founding map always put the next store second in line. The planner now shares out the
second places too, which helps after a crash as well.

**The worse, the sooner.** On 16 machines at 150,000 tasks a second, a store with a slow disk and link had handed everything over after 2.7 s, and the rate was under 90% for four seconds.
Most of that was the 1.5 s of patience. Now a beat counts up to four times if the delay is far over the limit, and the follower that would take over is not believed to be faster than its running mean (`dc3c87f`).
With a first form of that rule it took 1.5 s, and one second was under 90%; one run each. That form also counted a mild excess for less, and failed the first story, so it was not kept.
Followers could instead depose a leader whose entries stay uncommitted, which needs nothing of its link. That was not built.

**A wrong guess.** The first story let a stalled disk through every 100 ms, in step with the ticks. Every write then
took 5 ms, and the store was rightly thought fast.

## The thresholds

Each store times its own disk and its best link. A store is slow if it stays three times slower than a follower (and
15 ms more) for 1.5 seconds, or for less if it is far slower. It then transfers its leaderships, and logs `this store is slow`. As a follower it
delays nothing. It gets its leaderships back when it has been fast for five seconds, but no sooner than ten seconds after it lost them,
and each relapse doubles that wait. If it will not get better, drain it.

A store also transfers its leaderships if it is paused again and again, for 0.6 seconds in all, while a follower is not. It logs `this store stutters`.

A thin link shows in a leader's commits, if not in its pings. So a commit that is over 0.2 seconds late counts as slowness too.

A store is *starved* if, for 0.8 seconds, its threads wait for other programs longer than they run, and over 0.5 ms for each turn. If they wait over three times as much as a follower's too, it transfers its leaderships,
and logs `this store is starved of CPU`. Its SQL sessions wait, up to `--sql-timeout`. Time that a hypervisor withholds is not seen in this way.

Load moves no leader: a store that is busy, and about as crowded as its follower, may be a second late.
