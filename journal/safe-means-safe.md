# When a command says that it is safe

This overturns [the read-back by the command](bugs/fewer-replicas-keep-a-damaged-one.md), and the rule of [the holders](holders.md) that a writer may shun a minority of the copies.

**Problem.** Models that tested `e2210dd9` found that replication and stripes held, and that data was lost around them. A command exited with 0 on a guess, or a file was acknowledged with less protection than the cluster could give.
No rival below was built. The choices rest on reasoning, and on the scripts that showed the bugs.

## Who reads back before voters leave

| option | verdict |
| --- | --- |
| The command asks each store, and then lowers the number | Replaced. It missed a store that was down or restarted, and any other caller of `SetReplicas`. A page that nobody had kept its store behind until it restarted |
| **The leader waits for each voter that stays** | Chosen. The word holds for one configuration and one run of a store, so a restart reads anew, and a resize that is called off leaves nobody behind |

A page counts as read once all other voters have denied it for 10 s. A checkpoint stops searching after eight such pages, so with eight or more the resize waits, and the command fails.

## What a slow holder may cost

| option | verdict |
| --- | --- |
| A minority of the copies, as before | It lost files while every node was up |
| Nothing, until partition 0 calls the holder silent | A killed holder would stall large writes for 7 s, and a hung disk for over 15 s, against a promise of 8 s. A writer that is cut from one holder of three could never write |
| **Nothing, until the writer finds it down** | Chosen. A refusal shows that at once. Otherwise the owner takes the holder back, and it is down if it then stands still for 1.2 s, or 3 s while links are full. Even so it never costs the second zone or host |

The price: where every holder is needed, a slow one sets the pace of large writes, and a paused one stalls them for about 1.5 s in place of 0.3 s.
What is left: a holder that is wholly still for that long passes for down, even if only a sync is slow. That costs one copy, and only if no other holder can take it.

**A wrong guess.** The first version always gave up after 0.3 s, and then waited 3 s for the holder that came back. The simulator allows a request 3 s while a store stutters, and 3 of 40 seeds of `--stutter` took up to 3.5 s.
The second opening of a volume cost another of the leader's pauses. A writer whose volume is on all the stores now waits from the first try, and 60 of 60 seeds pass.

## What a host is

| option | verdict |
| --- | --- |
| The text of the address | One machine counted twice, by its name and its number |
| The machine's name too | Clones of one image would all be one host, and lose their stripes |
| **The kernel's boot id and the network namespace too** | Chosen. It changes at a boot, which makes the owners look at that holder's volumes again. Loopback addresses stay hosts of their own, for trial clusters |

A partition's replicas [go by the same](bugs/two-stores-pass-for-two-hosts.md).

## What a zone is

| option | verdict |
| --- | --- |
| No zone is a zone, as before | Stores with zones beside holders without put a copy of everything on the stores |
| Disregard zones unless two are named | Four old holders without a zone and four new ones in one would no longer outlive that zone |
| Refuse a holder that opens a second zone | It refuses plain use |
| **A holder without a zone shares none, and one stray holder makes no second zone** | Chosen, with a warning for each doubtful case. One holder could not take a copy of everything anyway |

## Which successor is stuck

The owner cannot go by age, since in a large rebuild all successors are old. So the holder says that it has tried for 10 s and saved nothing, whatever the cause.
The owner believes it only while holders that are up have every block. Otherwise the loss of a volume's sources would recruit one successor after another.

## Whose wall clocks count

Leaving dead stores out let two wrong clocks of five move the time. Demanding all members only for a leap of over a day would still let them move it by hours.
So a running clock needs a majority of all members. Only one that has yet to be set may follow all the living instead, or a cluster that has lost most of its stores would stay behind after each stop.
What is left: most stores are dead, all the living are wrong, and one of them starts.
