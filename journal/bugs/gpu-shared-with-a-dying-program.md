# A new task shared its GPU with a dying program

**How it showed.** After `kill -9` of a worker and an immediate restart, new tasks had the same GPUs as the old programs, for 44 and 165 ms.

**Cause.** Only the worker's memory knew which GPUs were taken, and a worker's programs outlive it.

**Fix.** A keeper marks its program's GPUs with shared locks on bytes of the scratch folder, and the program inherits them. A byte names the GPU and the worker's
process. No program starts while one of its GPUs has the mark of a dead or paused worker.

**Not chosen.** One exclusive lock for each GPU. Two Slurm jobs on one machine can share `/tmp` and both call their own GPU `0`, and their tasks would have taken turns.
Lock files were not chosen either, since nobody could remove them.

**Test.** `a_task_waits_until_the_programs_of_a_killed_worker_have_left_its_gpu` in `programs/resources.rs`.

**Cost.** Six system calls for a task with one GPU, and none for the others. Workers with different scratch folders do not see each other's marks.
