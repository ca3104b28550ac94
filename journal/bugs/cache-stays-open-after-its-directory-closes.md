# Cached inputs stayed open after their directory was closed

**Who found it.** A model that tested `58d79661`.

**How it showed.** Another team's new program read a closed file in the worker's cache.

**Cause.** The file had been cached in the open realm, or in the common cache from before any directory.

**Fix.** Each team has a realm of its own, and the common cache is hidden from every realm.

**Test.** `programs::realms::what_a_team_had_on_a_worker_before_its_directory_was_closed_is_hidden_too`.
