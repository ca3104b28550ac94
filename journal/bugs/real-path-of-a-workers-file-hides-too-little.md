# A worker that was given its file's real path showed the authority's key

**How it showed.** A worker was started with `--cluster $(realpath zoe.toml)`, which leads [into `issued-credentials`](running-program-reads-a-new-credential.md). Its programs read `authority.toml` and `store.toml`.

**Cause.** A worker hides the credentials beside its file, and those lay a folder higher.

**Fix.** A file in that folder counts as lying where its link does.

**Test.** `cli`: `a_worker_that_is_given_the_real_path_of_an_issued_file_hides_the_clusters_folder_too`.

**Cost.** None.
