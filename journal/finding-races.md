# Finding races for a file in `check`

**The problem.** A reader that does not wait for its writer, and two writers of one path, make a valid job. They showed only when it ran, and the first only sometimes.

**The choice.** `check` sorts the uses of each path into an order that the graph allows, and asks only of neighbours whether one waits for the other. It warns, and does not refuse, since the file may exist already.

| how to tell that one task waits for another | outcome |
| --- | --- |
| Look only at `after` | Not built: a barrier between two stages would give a false warning for each reader |
| A transitive closure | Not built: quadratic memory. The tests use one as their oracle |
| Search from one side | Not built: each question would cross the barrier, and visit a whole stage |
| Search from both sides, and extend the cheaper | Chosen. 30,000 writers and as many readers around one barrier are searched to the end |

The search gives up, and says so, beyond 8 million tasks, edges and paths, or 200 million steps. `run` and `submit` do not search, so they pay nothing.

**Cost.** Development builds checked a night three times each in turn, on 32 cores at a load of about 70.

| tasks | before | after |
| --- | --- | --- |
| 1,000 | 24 to 26 ms | 25 to 31 ms |
| 1M, which is over the limit | 0.50 to 0.73 s, 261 MB | 0.86 to 0.91 s, 729 MB |

**Open.** A night of 1M tasks pays for collecting paths, and is then not searched.

## The rules in detail

A rename counts as a write. If the job also deletes or moves the path, `check` reports only tasks that the graph leaves unordered. It shows 20 warnings, and counts the rest.
It does not search a job with over 8 million tasks, dependencies and paths in all. `check --digest` never searches.
