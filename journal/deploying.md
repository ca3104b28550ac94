# One command on each machine

**Problem.** The guide took seven commands for each store, and had never been run. Followed on bare Debian 12 containers,
each with systemd as its first process and a network namespace of its own, it gave no cluster:

| seen | mended by |
| --- | --- |
| Each store listened on 127.0.1.1, as which Debian's installer enters a machine's own name. Only a table of flags further down said so | a store listens on every address if its name resolves to the loopback |
| A program on a machine with both roles wrote into the store's data folder, and could signal the store | a user for each role |
| A program's `$HOME` did not exist | a home for the worker's user |
| The worker's unit had systemd's default, which stops it if one program is killed for its memory. This was read, not provoked | `OOMPolicy=continue` |

**Options.** The choice rests on reasoning alone.

- *Commands over ssh.* They tie the guide to one way of reaching machines, and the founding hides among them.
- *A subcommand of the binary.* It would put users and systemd into a program that otherwise needs neither.
- *A shell script beside the units*, which an administrator can read before running it as root. Chosen.

The script must not [found](founding.md) twice. Founding whenever the folder is empty would do so after each lost disk. So it founds only when
told to, and only if `/etc` shows no earlier store; and the store itself first asks whether the cluster already serves. That leaves one case to the
operator: a replaced machine, given `--found`, while a partition has no leader. [That is harmless now](founding.md).

**Checked by hand**, on six such containers: the guide's commands, with `scp` and `ssh` replaced by `cp` and `nsenter`. Then, under a night that verified:
`kill -9` of a store, stopping a worker, rebooting a store and a worker, installing again with `--found` with and without the store's data, and joining a fourth store.
After it: a program under the worker's unit, `kill -9` of a worker together with its keepers (no process was left), `--run-as`, removing a store (it is not restarted),
and rebooting all stores at once. The Slurm script ran [on one node](runs/separate-machines.md#deploying).

## Sizing a night

These figures are from before rows could be evicted, so they overstate the memory that is needed.

The costs are *measured* on [sixteen stores of 4 cores](runs/separate-machines.md#the-night) with three replicas, for the [night](../docs/night.md)
with 750 bytes of files a task. The last column is *arithmetic* on them.

| | measured, a task | for 40M tasks, at 150,000 a second |
| --- | --- | --- |
| store cores | 68 to 70 µs in the store itself; a core carried 6,000 tasks a second | 25 at full stretch. Take 64, which held that pace through every fault |
| store memory | 410 bytes a replica, at the peak | 49 GB in use, so 70 GB installed: a store refuses work at 70% |
| store disk | 1.1 kB a replica, and 6 kB written in all | 130 GB, written at about 900 MB/s in all |
| network out of the stores | 5.2 kB | 6.2 Gbit/s in all |
| network out of workers and submitters | 1.5 kB | 1.8 Gbit/s in all |
| worker cores, beside the tasks' own work | 29 to 30 µs | 5 |

Memory follows [the rows in use](../docs/disks.md#rows-beyond-memory). Disk follows the tasks and files that are stored, until they are deleted. Leave enough for the other stores to take
over a dead one's share. Those runs had two work partitions for each store; four were slower, unless a store had 8 cores. From three stores to sixteen the rate grew nearly in proportion; beyond that it is *extrapolated*, and [twice the cores](runs/separate-machines.md#toward-the-goal) gave only a tenth more.

Large files come on top. 30 TB need 90 TB of disk, and each byte crosses the network three times and is written three times.
Give them to holders on as many machines as you can: at the night's peak each of 2,000 takes 170 MB/s, on its link and on its disk.
