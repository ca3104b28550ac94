# A worker that was given a link to its file showed the authority's key

**How it showed.** By trying 14 paths to one file against [the earlier fix](real-path-of-a-workers-file-hides-too-little.md). If `--cluster` named a link in another folder, or went through a link to `issued-credentials`, the worker's programs read `authority.toml` and `store.toml`.

**Cause.** A worker hid the credentials beside the path that it was given, and did not follow links.

**Fix.** It also hides those beside the file's real path, as that is when the worker starts. A folder may then be covered twice, by two paths, so a keeper notes the folders' covers only after the last is on.

**Test.** `cli`: `a_worker_that_is_given_a_link_from_elsewhere_hides_the_clusters_folder_too`.

**Cost.** Such a worker looks at one more folder before each program. With `--run-as`, its tasks fail while that user can read a credential there.
