# reuse-trusts-a-task-that-ran-alone

Once a task has been run alone with `--reuse`, its input files count as another job's. If you then drop or edit their writer, the task reads the old files, and is done. Remove a dropped writer's outputs.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/reuse-trusts-a-task-that-ran-alone.py) has the steps. The bug breaks J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the job for hg38 exits with 0, and the calls are for hg19

**Cause.** `Reader::is_remnant` lets a program have what it had from another job when it was last done. The run alone has made its own pipeline that other job. An input folder that also holds outputs of the task's own job is refused.

**Not fixed.** The seal could record that its task waited for nothing, and such a run would then vouch for no input. That needs a new field.
