# A running task stayed open after its team got a directory

**Who found it.** A model that tested `58d79661`.

**How it showed.** The task copied a file that was saved after the closing, and another team's new program read the copy.

**Cause.** A lease fixes its realm, and all teams without a directory shared one.

**Fix.** While any directory is set, each team has a realm of its own. [The cluster's first directory](task-from-before-any-directory-stays-open.md) needed a fix of its own.

**Test.** `programs::realms::what_a_team_had_on_a_worker_before_its_directory_was_closed_is_hidden_too`.

**Cost.** In such a cluster, teams without a directory also cache their inputs apart, and get a made-up group under `--run-as`.
