# A job's size is estimated from its file's

**Problem.** `run` submits [only just ahead of the workers](submitter-pacing.md), so for most of a night nobody knows how many tasks it has, and [the dashboard](watching.md) could show no time left.

**Options**, by reasoning.

1. *Count the file's lines first.* That reads gigabytes once more.
2. *Estimate, and send that in a call of its own.* One more thing to time and to retry.
3. *Scale the tasks that have been read by the file's size,* and send that with the blocks' hashes, which go to the map partition anyway. Chosen (`eb6b814`).

**Its errors** before rounding, computed from the lengths of the lines (seed 4711):

| shape | tasks | after 256 lines | at 1% | at 10% | at 50% |
| --- | --- | --- | --- | --- | --- |
| `night` | 2,000,000 | +8.4% | +4.1% | +2.4% | +1.0% |
| `shuffled` | 300,000 | +2.7% | +1.5% | -0.1% | -0.1% |
| `fan-in` | 300,000 | +35% | +31% | +28% | +26% |

It errs upwards where later lines are longer: ids gain digits, and `fan-in` ends with one line that names all the others.
