# landlock-job-cannot-read-its-own-files

Where user namespaces are refused, a job whose folder holds the worker's access file, or lies above it, cannot read the files that it makes there. A script that ignores the error gives a wrong result. Give credentials a folder of their own.

**Who found it.** A model that tested the sandbox's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/landlock-job-cannot-read-its-own-files) has the steps. The bug breaks C42, J87 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the job is COMPLETED, and counted 0 of 100 lines: cat: out/all: Permission denied

**Likely cause.** Landlock can allow only the names that are beside a credential when the program starts. It came with the fix that hides credentials there.

**Not fixed.** No fix was tried.
