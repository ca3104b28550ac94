# A program could signal its worker and the stores

**Found by** a model that read the journal.

**How it showed.** A task's `kill -CONT` of a local cluster's store succeeded.

**Cause.** A program runs as the worker's user, and a user namespace does not stop signals.

**Fix.** The keeper enters a Landlock domain that keeps signals in. It does so where it hides the credentials, in either way. A namespace of process ids would have changed the ids that programs, logs and the marks on GPUs show.

**Test.** `programs::credentials::a_program_can_signal_its_own_processes_but_neither_its_worker_nor_a_store`.

**Cost.** A program cannot signal another task's processes either, or a server that its user has started, even with `kill -0`.
A program that confines its own files by Landlock gets `EXDEV` for a rename between folders, as one try showed: each layer must allow that, and a layer that does forbids mounts, which Apptainer and the cache of inputs need.

**Limit.** Linux before 6.12 has no such rule. A program can still signal its own keeper, and harm a store of the same user through its files. The default is no jail.
