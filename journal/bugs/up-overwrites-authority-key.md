# `up` and `init` overwrote another cluster's authority

**How it showed.** `up-overwrites-authority-key`: in a folder that held only another cluster's `authority.toml`, both replaced it
and exited with 0.

**Cause.** They looked only for `access.toml` and `store.toml`.

**Fix.** The one function that writes a new cluster's credentials refuses if any of their names is taken. `up` also refuses to
write over a `nodes.json`.

**Test.** `local_files::no_file_of_another_cluster_is_replaced_by_a_new_ones`.

**Cost.** None.
