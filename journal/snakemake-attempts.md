# What a Snakemake job's attempt starts from

The plugin's promise is that a Snakefile gives what it gives under the local executor. These choices rest on reasoning and tests, and no figure decided them.

## `update` outputs

**The problem.** Snakemake backs up such an output, and restores it if the rule fails. On a cluster two Snakemakes share that one backup, so [the second deleted the file](bugs/snakemake-failed-update-deletes-the-file.md).
After a lost worker nobody restored it, and [the rule appended twice](bugs/snakemake-rerun-updates-an-output-twice.md).

| option | verdict |
| --- | --- |
| Refuse such rules, or run them on the submitter | An unchanged Snakefile would not run on the cluster |
| Fail the job when its worker is lost | Losing a worker may cost only time. It also leaves the first bug |
| Keep a hard link | The rule appends in place, which changes the link's file too |
| **The plugin copies the output before it submits** | Chosen. Every attempt but the first restores the copy, and so does the plugin after a failure or Ctrl-C |

The price is a second copy of each such output while its job is queued or running, made by the submitter.
A first version dropped the copy when Snakemake reported success. With `--immediate-submit` that is before the task runs, so there the copy stays.
It also left out outputs in remote storage, and a trial showed both bugs there. Their local copies are kept like any file. That was not enough: Snakemake 9.27.2 restores the local copy, and then deletes the stored object.
So such a task runs with `--keep-incomplete`, and only the submitting Snakemake clears up, which has dropped the local copy by then.

## The environment

**The problem.** The plugin sent `PATH` and the declared variables, so [the submitter's tool ran on the worker's library](bugs/snakemake-rule-gets-half-an-environment.md).

| option | verdict |
| --- | --- |
| A longer list of variables | Each tool has its own |
| A file in `.snakemake` | Secrets would lie on a shared disk, which a worker of another user must be able to read |
| Each variable in the task's `env` | Observers see the names, the worker's other variables stay, and values must be UTF-8 |
| **One packed value in `env`, and a launcher that unpacks it** | Chosen. It replaces the worker's environment, as `sbatch` does |

The launcher also reads the command from a file, which [large groups](bugs/snakemake-large-group-is-too-long.md) need.
