# Slurm's steps take turns

**Problem.** `srun --exclusive -n1 … &` and a bare `wait` is the usual way to pack work into a job. `srun` refused the option, `wait` gave 0, and the job was `COMPLETED` with no step run.
Accepting the option alone would have been wrong too: scripts rely on Slurm to hold steps back. Eight steps ran at once on two CPUs, and the job ran out of memory. Two steps with `--gres=gpu:1` both used GPU 0.

**Options** for the record of what steps hold, weighed by reasoning.

| | verdict |
| --- | --- |
| A lock on one byte for each CPU and GPU | Rejected. A lone rank replaces its `srun` by `exec`. A lock that outlives that is either inherited by daemons, which then hold up all later steps, or lost when the program closes its descriptors. |
| The runner grants turns over a socket | Rejected. It is a server and a protocol, and a task of `tablestack exec` has no runner. |
| One lock, held while a step waits | Rejected. A wide step would hold up a narrow one that fits, which may be the client that ends the running server. |
| **The register of steps also says what each holds** | Chosen. The runner already found steps there by process number and start time. A step gives back its share by ending, however it ends, and waiters poll the holders' pidfds. |

Waiters that want the same queue on one lock, so only one of them reads the register at each end.
Each waiter is still a process of this binary, whose relocated data take 4.4 MB in a release build and 7.8 MB in a debug build. 200 debug waiters ran a job of 600 MB out of memory.

**Where it differs from Slurm**, whose behaviour is from `srun(1)`, `sbatch(1)` and the source; no real Slurm was run.

- A step without `--exact` takes only its ranks' CPUs, and not the whole job. Scripts written for earlier releases, whose steps always overlapped, go on running side by side where they fit.
- A step holds none of a job's `--mem` unless it asks. Under Slurm it holds all, and so packed steps run one at a time.
- A step takes turns only with the steps that have the same parent. Under Slurm a nested step waits for ever.
- A step that cannot start leaves a mark, by which the runner fails a job whose script exits with 0. The cost is that `srun missing || fallback` fails its job too.
- `sbatch --export=NONE` is not passed on to `srun`.

**A waiting step that is killed.** A tester saw its job end as `COMPLETED`. That shows if the script kills the `srun` and then uses a bare `wait`, or ends without waiting. Slurm too goes by the script's exit code, so it is no bug. 150 waiters that overran `--mem` gave `OUT_OF_MEMORY`, and a waiter outlived the job's `--signal` and ran.

**Variables.** The runner began with all of the worker's variables, so one that the submitter had unset came back. It now begins with none.
It had also guessed which counts of threads were the worker's defaults, by their values. It now sets them itself, and lists them, so that `srun` can give each rank its own.

**Patterns.** `%b`, `%r` and `%S` were missing, and all elements wrote one file. The list is now that of Slurm's `expand_stdio_fields`. `%S` has Slurm's form, and is made of the job's number and its restarts.

**Tests.** `slurm::turns`, `slurm::variables` and `slurm::steps`.
