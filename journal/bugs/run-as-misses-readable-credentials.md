# Under --run-as, tasks read credentials that should have failed them

**Found by** a model that tested the release and had not written it.

**How it showed.** In two ways. An access file that became readable was not noticed while a keeper stayed busy. And a readable file in a folder of mode 711 was never noticed.

**Cause.** A keeper checked only as it started, and listed the folder after it had become the user.

**Fix.** The keeper lists the credentials with the worker's rights, and tries them as the user before each attempt. A change of their folder ends the keeper.

**Test.** `crates/cli/tests/cluster/programs`: `each_attempt_of_another_user_checks…`.
