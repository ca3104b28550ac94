# A new task shared its GPU with a dying program

**How it showed.** After `kill -9` of a worker and an immediate restart, new tasks had the same GPUs as the old programs, for 44 and 165 ms.

**Cause.** Only the worker's memory knew which GPUs were taken, and a worker's programs outlive it.

**Fix.** A keeper marks its program's GPUs with shared locks on bytes of `/proc`, and the program inherits them. A byte names the GPU and the worker's
process, by its id and its start time. No program starts while one of its GPUs has the mark of a dead or paused worker.

**The first fix was incomplete.** It named a worker by its process id alone. With 24 copies at once, its test failed 48 runs of 96. The first guess, that a dying process drops the mark
before its other files, was wrong. `strace` showed the dead worker's id in use by a stranger's thread: the machine went through its 32,768 ids every few seconds.
That fix also locked the scratch folder, and so missed a worker that was restarted with another one.

**Not chosen.** One exclusive lock for each GPU. Two Slurm jobs on one machine can share `/tmp` and both call their own GPU `0`, and their tasks would have taken turns.
Lock files were not chosen either, since nobody could remove them.

**Test.** `a_task_waits_until_the_programs_of_a_killed_worker_have_left_its_gpu` in `programs/resources.rs`.

**Cost.** About a dozen system calls for a task with one GPU, and none for the others. Workers in different containers do not see each other's marks.
