# Explaining a job, and the cluster's history

**The problem.** In a job that three stragglers held up, the dashboard showed only means, and blamed the wrong step. A done task keeps no edges, its row may not grow, and `sim` tasks may pay nothing. The options below were weighed by counting; only the chosen ones were built.

## The critical path

| option | verdict |
| --- | --- |
| Each task keeps its last prerequisite | Exact, but every row and every `Satisfied` message grows |
| Keep all edges until `job rm` | A night has 180 million |
| **Go back by time** | A batch of messages carries its entry's time, so a task's `ready_at` equals the `finished_at` of its last prerequisite, to the microsecond |

Several tasks may end in one entry. Programs and functions keep their followers (`task_followers`), which settles that. Among `sim` tasks the longest is taken, and the row says that it is not `certain`.
No index has the times. Each partition scans its part, and returns its latest 16,384 instants, so a query's memory does not grow with the job.

The path follows dependencies only. A task that waited for a slot shows that wait, and not the task that held the slot.

## Stragglers

As SQL, this joins all tasks with their steps' medians, and joins run on the coordinator. So the view takes two passes on the stores: histograms by step, and then the tasks beyond the threshold. It judges a task by its longest attempt, since a task that hung and then passed has a short last one.

A tester found it blaming the wrong workers in three ways:

| case | now |
| --- | --- |
| One `index` of 3 s among aligns of 20 ms | It is still listed, after the others and with `has_peers` false, and counts against no worker |
| Six sorts were all running, and none was done, so all were compared with the aligns | Running tasks count toward their step's median, and a step with no done task is not judged |
| S3 was down, and the exports waited | Interrupted attempts are left out, and exports count against no worker |

## Figures

A night of two million `sim` tasks, in a debug build on an overloaded machine: `critical_path` takes 0.3 s, `stragglers` 1.0 s, all of `job explain` 9 s and `job timeline` 38 s.
A release build, at a load of 180 on 32 cores, took 1.9 s to explain a `dependent` job of two million, and 7.9 s for its timeline. One store turns all rows into text, so the type matters. The timeline's query took 7.4 s with floats, 4.7 s with timestamps, 3.6 and 4.4 s with whole microseconds, which it now uses, and 1.5 s with no times at all.

A `dependent` job of ten million on one store took 7.5, 8.6 and 9.2 s to explain, with a release build on eight favoured cores, and 22 s at a load of 200.
The sums over `tasks` were 12.8 of its 21.5 s of CPU, since each subtraction and `date_part` is interpreted row by row. Summing the intervals first left 9.5 s, and subtracting epochs took 16.3.
So `job_times` adds them up in one pass. In a debug build that takes 1.7 s, against 6.9 s. What is left is mostly `stragglers`, which three of the five queries each work out anew.

In the night of two million, only 3 of the path's 14 tasks were `certain`, since a busy partition records many tasks in each entry. The times still add up, but such a task may not be a true prerequisite of the next. Of ten million, only 1 of 16 was, and the text of `job explain` now says so. Making it exact needs the sender's number in `Satisfied`, and five bytes in each task's row, which has that much padding.

## History

| option | verdict |
| --- | --- |
| Add a task's time when it ends | A task of ten hours would be missing from 3 a.m., and each `sim` task would pay |
| Sample the busy slots each second, as `activity` does | It misses short tasks, and a folded part does not know its team |
| **Integrate the slots at each entry** | The parts that an entry has changed are listed anyway. The cost is for each entry, and not for each task |

The rows stay on their partitions, and the view adds them up, so the present minute is there at once and partition 0 does no more.
A node's health is stored as runs of minutes, since a row for each minute of 1,000 nodes is 89 million in 62 days.
