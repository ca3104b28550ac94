# What format 12's features cost

`4637c3a` (old) and `3f090aa` (new) ran in turns, three times each, as release builds on one virtual machine of 32 AMD EPYC cores. Each run had a fresh seed:
18756, 18258 and 22883 for the old, and 26670, 11494 and 3035 for the new. Reuse, live logs and the last changes to resources and the mount came after `3f090aa`, and are not timed.

**The host was noisy.** In the old runs the machine's cores waited for the host's for 2, 1,074 and 16 s, and in the new ones for 1,814, 33 and 202 s, while each run used about 2,400 s.
So these runs cannot show a loss of a twentieth in the night.

- **`mixed` lost about 23%**, and its stores and workers each spend about a quarter more on a task. Both finished new runs lie outside the old range. It has not been profiled.
- Chains with several priorities took longer in each new run than in any old one.
- `renames` and `mixed` take about 5 to 8% more memory a task, and `dependent` 3%. The night takes no more.
- The first new run was far slower in its later parts, and two of them ran out of time. The host is the likely cause, but nothing shows that it is the only one.

Each cell has the three runs in order. Every run of `bench` that ended was verified, and had no rerun. Memory is for each task and replica, and p99 is from ready to started.

| shape | build | thousand tasks/s | store µs | worker µs | memory, bytes | disk, bytes | p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| night, 6M | old | 191, 89, 141 | 82, 99, 77 | 31, 45, 37 | 718, 681, 665 | 6096, 6125, 6973 | 6.3, 15.2, 13.6 |
| | new | 162, 174, 124 | 71, 70, 82 | 34, 33, 40 | 669, 673, 654 | 6845, 6397, 6882 | 10.0, 12.1, 13.6 |
| dependent | old | 282, 272, 263 | 45, 43, 44 | 26, 24, 26 | 1141, 1157, 1154 | 455, 434, 416 | 0.016, 0.019, 0.019 |
| | new | 213, 276, 269 | 34, 44, 45 | 22, 26, 26 | 1240, 1175, 1194 | 281, 409, 419 | 0.086, 0.022, 0.023 |
| mixed | old | 20.5, 16.7, 17.1 | 645, 755, 773 | 493, 570, 570 | 1516, 1534, 1529 | 3129, 3677, 3564 | 19.9, 23.1, 27.3 |
| | new | not done in 45 s, 13.3, 13.0 | –, 954, 968 | –, 695, 699 | –, 1583, 1635 | –, 4236, 4215 | –, 37.7, 35.7 |
| renames | old | 235, 210, 223 | 72, 74, 75 | 25, 25, 26 | 2305, 2364, 2349 | 3370, 3463, 3442 | 0.11, 0.14, 0.11 |
| | new | 129, 222, 188 | 86, 75, 79 | 32, 26, 28 | 2541, 2457, 2530 | 3493, 3440, 3451 | 0.31, 0.11, 0.14 |
| hot-directory | old | 102, 96, 93 | 121, 118, 132 | 46, 47, 50 | 2289, 2253, 2291 | 4475, 4379, 4601 | 3.1, 3.9, 3.4 |
| | new | 76, 96, 162 | 115, 128, 85 | 55, 50, 43 | 2197, 2306, 2308 | 3818, 4412, 3698 | 4.2, 3.3, 2.0 |
| foreign-reads | old | 101, 97, 95 | 126, 124, 132 | 74, 75, 78 | 3175, 3181, 3192 | 6711, 6600, 6616 | 0.20, 0.22, 0.29 |
| | new | 22, 97, 95 | 243, 126, 126 | 131, 75, 76 | 2845, 3208, 3231 | 6188, 6540, 6561 | 1.77, 0.22, 0.23 |

| seconds | old | new |
| --- | --- | --- |
| 16,000 times `true` on 32 slots | 2.77, 2.30, 2.51 | 29.2, 2.64, 2.89 |
| chains with one priority | 4.55, 4.55, 4.55 | –, 4.55, 4.63 |
| chains with 19 priorities | 5.91, 6.15, 6.27 | the two jobs were not done in 25 s, 6.40, 7.20 |

## The commands

```sh
tablestack bench --sample-files 500 --tasks 6000000 --seed $SEED
for shape in dependent mixed renames hot-directory; do
    tablestack bench --sample-files 500 --shape $shape --tasks 500000 --seed $SEED
done
bench/jobs foreign-reads --tasks=300000 --seed=$SEED >job.jsonl
tablestack bench --sample-files 500 --job job.jsonl

tablestack up --dir chains --workers 16 --worker-processes 2
for levels in 1 19; do
    seq 0 8999 | jq -c --argjson levels $levels '{id: "t\(.)", priority: ((. * . + . / 7 | floor) % $levels),
        after: [select(. >= 300) | "t\(. - 300)"], sim: {sleep_ms: (20 + . * 37 % 180)}}' |
        tablestack --cluster chains/access.toml run - --json | jq .seconds
done
tablestack down --dir chains

tablestack up --dir programs --workers 1 --slots 32
time tablestack --cluster programs/access.toml exec --array=1-16000 -- true
tablestack down --dir programs
```
