# Telling a remnant from another job's output

**Problem.** Under `--reuse`, a task could be shown what an earlier run had left. Format 13 looked for four signs of that, and missed
[a reader that had never succeeded](bugs/reuse-reads-a-given-up-output-after-a-failure.md), a function that counts names, and one that opens a known path.

These two histories leave the same rows, and the second job's tasks differ only in their names:

1. A job builds `/x`. Another job has `a` write `/y`, and `b`, after `a`, read `/x`. That is a chain of jobs.
2. A job has `a` write `/x`, and `b` fails. The mended job has `a` write `/y`, and `b` still reads `/x`. That is a mistake.

| option | verdict |
| --- | --- |
| A job is an earlier run if this one reuses or replaces any of its outputs | It misses the second history, in which nothing is replaced |
| Compare the file's maker with the ids of the tasks before the reader | It misses a renamed or dropped writer, and Python's made-up ids. A merge has a million tasks before it |
| Note on the row whether its writer had followers | Edges can arrive after the writer is done, and the reader may be new |
| Ask whether the file's job failed | That job may have been removed |
| Refuse every other job's output without `--given` | It is safe, but refuses chains that need no guess |
| **Refuse, unless `--given` or a fact shows an input** | Chosen |

Only the last was built, and nothing was timed. The facts are:

- The task waits for nothing, and has seen nothing of its own job. No task can have owed it the file.
- Such a task has read the file, which the row records. The row keeps the latest 32 jobs, since pipelines that share a reference run side by side.
- The program was done before with the same input paths, and the file was another job's even then.

The commit decides, for programs and functions alike. The worker lists the outputs that it has shown, and applies the same rule before a program runs, to spare its work.

**What it costs.** A task that comes after others, and is the first to read another job's output, needs `--given`. So does a function that lists a folder in which its siblings' old outputs still lie.
If a task that waits for nothing reads the file, but the other does not come after it, the other is refused or not by their order. Neither outcome is wrong.

**What it cannot see.** A job whose first task reads a dropped writer's file looks like a chain, and is taken for one. In a job that a Python program builds, [no task is a first one](bugs/reuse-takes-a-waited-for-task-for-a-first.md).

The third fact is weak: a task that is run alone has its own pipeline's outputs from "another job". A merge that had run alone therefore took in a dropped part, which format 13 had refused.
So the fact does not hold in a folder that also has outputs of the task's own job, except for what was made with the folder. Nor does it hold [if that run rested on the first two facts](bugs/reuse-trusts-a-task-that-ran-alone.md).

## Smaller flaws that were mended with it

| flaw | what was done |
| --- | --- |
| A job without `--reuse` read the second replacement of its output | Such a job is always a path's first writer, so the seal keeps the first job too |
| A listing of `/` was not checked in the commit | A task that changes no file is serial at its listing. Any other is refused. A row for the root would make every new name there borrow it |
| A task moved a client's new file into another's input folder, and it passed for a client's addition | The row says that a task has moved it |
| In format 12, a commit that met a changed input folder failed the task | The worker sends no such check in that format, as release 0.2 sent none |
| In format 12, an output of 0.2 was reused whatever its executable had become | Its first reuse writes a seal that covers the executable. Its followers may then run once more |
| A done job's name missed inputs that were deleted, or changed while it ran | Changes count from the job's submission. A missing input counts unless the job's file removes it. An output records how many files its input folders held |
| `--reuse` and a done job's name miss undeclared inputs | So does `make`, which a test shows side by side |
