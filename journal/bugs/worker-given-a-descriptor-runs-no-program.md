# A worker that was given its access file by a descriptor ran no program

**How it showed.** A worker was started with `--cluster /dev/stdin`, or with `--cluster /dev/fd/7 7< worker.toml`. It took every program and gave it back as interrupted, again and again, and the job did not end.

**Cause.** A keeper hides the access file by its path, and in the keeper that path names one of its own descriptors. So its covers were never intact.

**Fix.** Such a path is not handed to the keeper. It gets the file's real path, if there is one.

**Test.** `cli`: `a_worker_that_is_given_its_file_by_a_descriptor…`.

**Cost.** None.
