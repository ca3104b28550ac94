# A task uncovered the credentials by renaming their folder

**Found by** a model that tested the release and had not written it.

**How it showed.** One task renamed the folder of the access file, and the next read the admin's key.

**Cause.** A new keeper covered the secrets by their paths, and passed over those that had gone.

**Fix.** The worker holds each secret and its folder open, and gives each keeper their present paths too. Failing while a path is missing would not do, since a task can put a decoy there.

**Test.** `crates/cli/tests/cluster/programs`: `credentials_stay_hidden_when_a_program_renames_their_folder`.
