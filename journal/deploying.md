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
