# What format 12's features cost

`4637c3a` (old) and `3f090aa` (new) ran in turns, three times each, as release builds on one virtual machine of 32 AMD EPYC cores. Each run had a fresh seed:
18756, 18258 and 22883 for the old, and 26670, 11494 and 3035 for the new. Reuse, live logs and the last changes to resources and the mount came after `3f090aa`, and are timed in the second comparison.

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

## A second comparison, on a quieter host

`4637c3a` and `9f7eb2b`, which has all the features, ran the same commands in turns. The seeds were 13099, 32367 and 17180 for the old, and 18996, 12401 and 8559 for the new.
The cores waited 6 to 62 s a run. Every run was verified, with no rerun.

The night's rate is unchanged. The loss of `mixed` did not repeat clearly: its median fell by 11%, but two new runs lie in the old range.

| shape | build | thousand tasks/s | store µs | worker µs | memory, bytes | disk, bytes | p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| night | old | 129, 166, 144 | 93, 68, 70 | 37, 32, 35 | 648, 649, 680 | 5746, 6135, 6707 | 7.9, 5.2, 13 |
| | new | 132, 160, 144 | 76, 75, 71 | 37, 36, 35 | 653, 698, 675 | 6345, 6951, 6377 | 12, 8.4, 10 |
| dependent | old | 271, 282, 277 | 45, 44, 46 | 27, 26, 27 | 1159, 1158, 1164 | 393, 403, 419 | 0.023, 0.02, 0.019 |
| | new | 268, 270, 278 | 45, 46, 45 | 27, 27, 27 | 1175, 1177, 1169 | 401, 425, 407 | 0.022, 0.02, 0.022 |
| mixed | old | 15.3, 17.3, 17.7 | 806, 750, 725 | 594, 560, 545 | 1545, 1516, 1575 | 3442, 3339, 3318 | 28, 23, 26 |
| | new | 15.4, 13, 17.7 | 828, 1030, 750 | 605, 757, 555 | 1598, 1664, 1560 | 3463, 4957, 3308 | 27, 38, 19 |
| renames | old | 206, 197, 208 | 79, 84, 79 | 27, 28, 27 | 2409, 2483, 2484 | 3442, 3488, 3457 | 0.12, 0.13, 0.11 |
| | new | 199, 228, 215 | 82, 76, 77 | 28, 27, 28 | 2533, 2353, 2386 | 3492, 3451, 3431 | 0.21, 0.13, 0.12 |
| hot-directory | old | 164, 92, 96.9 | 88, 131, 125 | 44, 52, 49 | 2266, 2229, 2300 | 3696, 4439, 4374 | 1.5, 4.2, 3.4 |
| | new | 98.3, 101, 93.1 | 127, 121, 132 | 52, 49, 52 | 2242, 2259, 2330 | 4364, 4284, 4485 | 2.5, 2.8, 4.5 |
| foreign-reads | old | 97.1, 96.6, 96.1 | 128, 129, 127 | 77, 76, 76 | 3253, 3251, 3197 | 6566, 6513, 6468 | 0.21, 0.23, 0.23 |
| | new | 95.2, 91.3, 101 | 133, 130, 129 | 81, 81, 78 | 3275, 3156, 3272 | 6563, 6412, 6648 | 0.25, 0.25, 0.17 |

| seconds | old | new |
| --- | --- | --- |
| 16,000 times `true` on 32 slots | 2.45, 2.74, 2.46 | 2.65, 2.62, 2.46 |
| chains with one priority | 4.55, 4.60, 4.56 | 4.54, 4.56, 4.56 |
| chains with 19 priorities | 6.75, 6.32, 6.43 | 6.78, 6.45, 6.46 |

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
