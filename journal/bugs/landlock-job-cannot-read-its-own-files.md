# Under Landlock, a Slurm job could not read the files that it had made

**Found by** a model that tested the sandbox's fixes, and had not written them.

**How it showed.** Without user namespaces, a job in the folder of the worker's access file was COMPLETED, and had counted 0 of 100 lines: `cat: out/all: Permission denied`.

**Cause.** Landlock can only allow, and allows a folder with all that it holds. So it cannot both deny a credential and allow the files that are yet to be made beside or above it.

**Fix.** The keeper tells the job's runner which folders those are. A job whose folder is one of them does not begin on that worker. It goes to another, or fails, and its error file says why and what to do.

**Options**, judged by reasoning. To allow the folder gives the credentials away. To forbid making files there lets a script that ignores errors go on without them.
To look for unreadable files at the end would fail a long job for a stranger's file. A broker under seccomp would have to judge every `open`, and could not run a new program.

**Test.** `slurm::failures::no_job_runs_in_a_folder_where_it_could_not_read_its_own_files`.

**Cost.** On such a machine, with the default local cluster, no job runs directly in the home folder, even one that would only have written there.

**Limit.** A program that goes from its own folder into one of those, and makes a file there, still gets `EACCES` when it reads that file.
