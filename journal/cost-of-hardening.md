# What the limits and checks cost the night

**Question.** The answers to [the aimed attacks](bugs.md) put work on the hot path: a store weighs each call, replicas compare samples, and effects are counted as they are staged.
The night was allowed to lose a tenth of its rate.

```sh
tablestack generate night --tasks 5000000 --seed 270102 > night.jsonl
tablestack bench --job night.jsonl --workers 2000 --worker-processes 4 --sample-files 2000
```

The two commits ran in turn on one 32-core machine. Every run was verified, with one digest and no rerun.

| commit | tasks/s | store µs a task | worker µs a task | bytes a task, a replica | withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| `7d4ea00` | 176,805 | 73 | 35 | 595 | 13 |
| `f57f1d3` | 204,425 | 67 | 38 | 625 | 72 |
| `7d4ea00` | 187,866 | 59 | 36 | 604 | 60 |
| `f57f1d3` | 175,785 | 62 | 38 | 603 | 23 |
| `7d4ea00` | 199,870 | 52 | 33 | 607 | 1 |
| `f57f1d3` | 253,989 | 58 | 35 | 629 | 1 |

Halfway, with seed 270101 on another machine, `7d4ea00` ran 170,385, 211,304 and 253,598 tasks a second, and `e3a030d` ran 236,300, 170,375 and 247,339.

**Reading.** The rate shows no loss, and no gain either: runs of one commit differ by 40%, far more than the commits do. Processor time is steadier. By the medians a task costs
the stores 5% more, the workers 10% more, and 3% more memory. A client's own saves are slower by [up to 29%](clients-and-the-clock.md#saves-in-order).
