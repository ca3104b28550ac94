# `--reuse` kept the output of a tool that had changed

**Who found it.** A model that read the manual for caveats that hide a bug.

**How it showed.** After a tool was replaced at its path, its tasks were reused.

**Cause.** The seal covered `argv`, but not the file that it names.

**Fix.** The worker finds that file as the program's start will, and the seal covers its hash. Each version of a file is read once in a process.
The first version reran every output of format 12, which `format12::a_backup_goes_on` caught. Such an output is now trusted once, and keeps the hash of the executable with which it was first reused.

**Test.** `programs::reuse::remnants::a_changed_executable_reruns_its_tasks`.

**Cost.** A `stat` for each folder of `PATH` before each program. Workers with different builds of a tool do not reuse each other's outputs. What the executable runs or loads in turn is still unseen.
