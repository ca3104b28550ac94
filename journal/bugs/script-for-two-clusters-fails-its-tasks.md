# A program for two clusters used one's format for the other

**Who found it.** A model that tested the operator's tools.

**How it showed.** A Python program used a cluster of format 13, and then one of 0.2. One run ended with:

    the task on the cluster of format 12 gave TaskFailed('task pow-xO_p3yNp//0 failed: this worker does not know that kind of task (The original data was not well encoded)')

**Cause.** Calls and tasks' work were encoded in the newest format that the process had heard of.

**Fix.** A driver encodes in the format of its own cluster's map. Python encodes work in the same fixed format as job files.

**Test.** `calls_are_in_their_clusters_format_though_the_process_has_used_a_newer_cluster` in `crates/db/driver`. The encoding of the work was checked once, on a cluster of format 12 that this release ran. The script's own workers of 0.2 refuse this release's Python package, in its control too.

**Cost, and what is left.** Nodes and commands still keep one format for the process, since each has one cluster.
