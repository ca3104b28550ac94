# The figures before 0.2

> These are past runs, against the targets of their time. [The benchmarks](../../docs/benchmarks.md) have the newest figures.

Each figure names the commit that was measured. Only `0302caf` and `4637c3a`
include [all the fixes that cost a sixth to a fifth of the rate](../cost-of-hardening.md#the-last-code).
**Bold** marks a miss of a target.

The journal has every run in full: [the night on one machine](one-machine.md), [other shapes, faults and peers](shapes.md),
and [separate machines](separate-machines.md). [`bench/`](../../bench/README.md) explains the scripts.

## Method

Every cluster has three replicas, fsync and TLS. A night runs on 2,000 workers of 64 slots, with an operator's query every second and
file bytes at 1/1000. The clock includes submission. Every result and a sample of the files are [verified](../../docs/night.md#what-verified-takes).
A range covers three runs, unless the row says otherwise. *Store CPU* is that of all replicas together.

| set-up | hardware |
| --- | --- |
| one machine | A virtual machine of 32 cores (AMD EPYC or Intel Xeon) runs three stores with 16 work partitions, the workers and the submitter. |
| separate machines | Up to sixteen stores have 4 cores and 16 GB each. Eight machines of 8 cores run workers and submitters. A round trip takes 2 ms. |

The hosts had other tenants, and their speed varied by more than two to one. Compare two builds only by running them alternately on one machine.

## The night

```sh
tablestack generate night --tasks 10000000 --seed $RANDOM > night.jsonl
tablestack bench --job night.jsonl --workers 2000 --worker-processes 4 --sample-files 500
bench/nights --cluster access.toml night.jsonl    # on separate machines: one job from each submitter
```

| | commit | measured | target |
| --- | --- | --- | --- |
| 10M tasks on one machine: tasks a second | `0302caf` | **109,000**, **130,000**, 163,000 | 150,000 |
| store CPU a task | `0302caf` | **77 to 137 µs** | 50 |
| peak memory a task, on each replica | `0302caf` | 546 to 576 bytes | 600 |
| 20M tasks on sixteen stores | `4637c3a` | 85 to 87 s, or 234,000 a second, at 117 µs a task | |
| 40M tasks on sixteen other stores | `718dd48` | 97 to 102 s, or 392,000 to 412,000 a second | 267 s |
| the same with 8 cores a store, four runs | `6d283d0` | **422,000 to 477,000** a second | a goal of 1,050,000 |
| twelve stores against three | `718dd48` | 4.1 times on like machines; **3.18** against faster ones | 3.2 |
| ready to started, p99, at 150,000 a second on sixteen stores, one run | `718dd48` | 35 to 47 ms, by job | 50 |
| the same at 170,000 a second on one machine | `bbf7488` | 35 to 43 ms on an idle host; **61 to 123** on a busy one | 50 |

Without `--rate`, the slowest hundredth of the tasks waited 9 to 12 s for a slot at `0302caf`, and 22 to 55 s on sixteen stores at `4637c3a`.
The stores' processors were the limit there. `7d4ea00`, from before the fixes, made 290,000 tasks a second on the same machines.

## Large files

[The bytes run](../../docs/night.md#the-load-it-comes-from) writes the true 750 kB a task. Three machines ran a store, and each of the others a holder and a worker of 64 slots. All had 4 cores, links of about 315 MB/s, and disks of over 2 GB/s.
No operator's query ran. [The journal](holders-on-machines.md) has each run.

```sh
tablestack generate bytes --tasks 1400000 --seed $RANDOM > bytes.jsonl
tablestack run bytes.jsonl --name bytes && tablestack verify bytes.jsonl --name bytes --sample-files 200
```

| at `2d5f68b4` | 16 machines, 91 GB | 64 machines, 304 GB, two runs | 64 machines, 1.08 TB, one run | target |
| --- | --- | --- | --- | --- |
| tasks a second | 2,550 to 2,690 | 7,330 and 9,260 | 11,050 | |
| against 16 machines | | **2.8** and 3.5 times | 4.2 times | 3.4 |
| MB/s written by a machine | 121 to 128 | 87 and 110 | 133 | 56 |
| the two remote copies, as a share of a link | 76 to 80% | 55 and 70% | 85% | |
| store CPU a task, with their cost at rest | **1,240 µs** | **485 µs** | **370 µs** | 300 |
| CPU a task of stores and holders | **5.6 ms** | 4.8 ms | 4.7 ms | 5 |

By arithmetic, 2,000 such machines would take the load's peak of 150,000 tasks a second at 43% of the terabyte run's rate each. Their stores would be busy for 55 cores, and 30 TB would take 267 s.
When one machine of 16 was destroyed, the rate did not fall and no task failed. Its 453 MB were copied anew in 7 s.
If nothing were deleted, each of the 2,000 would hold 45 GB, and the rows of 80M blocks would take 5 GB on each replica. Eight peers with such links could copy a dead machine's share in 18 s at best.

`bench/object-stores --tasks 1500` saves and reads the same files on three nodes of each system, on one very busy machine, with fsync. Only Tablestack has TLS, and also runs the job. Each row is one run.

| | servers' CPU a task | of 200 acknowledged files, read after a power cut | and with one disk lost |
| --- | --- | --- | --- |
| Tablestack | 9.1 ms | 200 | 200 |
| SeaweedFS 4.18 | 18.8 ms | [0](../holders-finished.md#other-systems) | 0 |
| MinIO 2025-01-20, 4+2 | 27.5 ms | 196 | 198 |
| Garage 2.2 | 68.6 ms | 200 | 200 |

## Shapes

`bench/shapes` runs 1M tasks in each of 38 other shapes on one machine. [The generator's shapes](../../docs/night.md#as-tablestack-generate-writes-it) have hot rows,
wide fans and traffic between partitions, and `bench/jobs --help` describes the rest. A shape should finish within 1.1 x its critical path + tasks / (half the night's rate).

| at `fdb65f0` | tasks a second, in the worst run |
| --- | --- |
| the night, for comparison | 162,000 |
| `independent`, `dependent`, `fan-in`, `fan-out`, `hot-file` | 309,000 to 419,000 |
| `hot-receiver`, `hot-collector`, `hot-directory` | 121,000 to 149,000 |
| `crossing-100`: every message goes to another group | 157,000 |
| `foreign-reads`, `stage-directories`, `gather-all`, `delete-all` | 90,000 to 92,000 |
| `scatter-all`: one task writes a million files | **70,000**, the only shape over its bound |
| `barriers`, which has a long critical path | 50,000 |

Five further shapes need names from other partitions in most commits. On 48 partitions most of them [run at **under half the night's rate**](../intents.md).
On sixteen stores at `4637c3a`, a job that uses files all over a deep tree made **10,400** tasks a second, and one that moves many directories **49,000**.
A hop of a chain takes 1.2 to 2.8 ms on an idle cluster, and **13 to 31 ms** beside a night (`404d8b5`). The target is 10 ms.

## Faults

    bench/failover kill --rate 150000 --seconds 24 --at 8 --lasts 8

| fault, at 150,000 tasks a second | commit | longest stall, s | back to 90% of the rate, s |
| --- | --- | --- | --- |
| `kill`: the busiest store and a tenth of the workers die | `bbf7488` | 0.3 | 0.2 |
| `slow`: a store stops for 80 ms of every 100 | `bbf7488` | 0.3 to 0.6 | 2.2 to 7.0 |
| `pause`: a store stops | `f0ab28f` | 1.2 to 1.7 | 0.8 |
| the worst of six faults in one run on sixteen stores | `718dd48` | 1.3 | 3.2 |
| *target* | | *3* | *15* |

Doubling four stores during a night raised its rate 2.3 times. Draining the new stores lost nothing, but **23,306 tasks ran again** (`6d283d0`, one run).
After three nights had been run and removed, the stores held **14 to 20% more memory** than after the first (`d33a6bf` and two earlier commits).

## Queries

`tablestack bench` times these after its night. They are medians at `bbf7488`, with 10M tasks stored.

| query | ms | target |
| --- | --- | --- |
| one task, or one worker's tasks | 9 to 12 | 20 |
| capacity against leases | 18 to 19; during the night, 422 to 549 | 100 at rest |
| count by state | 83 to 87 | 1,000 |

## Programs

`bench/programs --slots N` compares `exec` tasks with `xargs -P N`. Each figure is our time divided by that of `xargs`, at `119c3bc`. The target is 2.

| programs at a time | `true` | a shell pipeline | `sleep 0.1` |
| --- | --- | --- | --- |
| 1 | **2.8 to 3.0** | 1.7 | 1.05 |
| 4 | 1.5 to 1.7 | 1.7 to 1.8 | 1.05 to 1.06 |
| 16 | 0.5 | 0.7 | 1.1 |

A slot stays taken while its result is saved. [`worker --programs`](../../docs/programs.md#its-processes), with more slots than programs, hides that wait.

## Python functions

`sudo -E bench/peers` runs each system alone on the same seven cores. These calls do nothing (`119c3bc`). Only Tablestack saves the results.

| | calls a second | one call at a time, ms |
| --- | --- | --- |
| Tablestack | 38,000 to 42,000 | 4.2 to 5.3 |
| Ray, actors | 3,800 to 4,000 | 1.5 to 1.6 |
| Ray, tasks | 3,600 to 3,800 | 2.2 to 3.4 |
| Dask | 1,900 to 2,300 | 10.5 to 10.6 |

## Tasks and messages against other systems

The same script measures tasks that sleep for 20 to 200 ms, and messages of 64 bytes (`f0ab28f`). [Each system's set-up](../../bench/README.md#peers) differs.

| a second | Tablestack | others |
| --- | --- | --- |
| tasks | 134,000 to 147,000 | Dask 4,700 to 5,400; Ray 4,400 to 4,800; DBOS 1,800 to 1,900 |
| messages, a call for each | 201,000 to 320,000 | NATS JetStream 79,000 to 132,000 |
| messages, batched | 1,299,000 to 1,515,000 | |

[A later fix](../clients-and-the-clock.md#saves-in-order) cost single messages about a quarter of their rate, and batches 7%.

## A thousand nodes

`bench/thousand-nodes` starts 100 stores and 900 worker processes on one machine. In one run of `0302caf` they were up in 7.7 s, and idled on **4.8 to 5.5 cores**, against a target of 4.
A night was verified though a store and 90 workers were killed. When 2,000 workers reconnected at once, no leader changed and no lease was lost.
