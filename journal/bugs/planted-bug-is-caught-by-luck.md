# The test of a planted bug passed by luck

**How it showed.** `what_an_unsafe_recovery_has_undone_must_be_set_aside` failed at `ed1efec1`: none of its 100 seeds caught `KeepUndoneLog`. At least 15 of the first 480 did. The rate of earlier commits was not measured.

**Likely cause.** A leader that has dropped the start of its log sends the returning store a checkpoint, which overwrites the undone entries. Most seeds make one in time.

**What failed.** Three guesses caught nothing: three replicas that apply 512 bytes at a time, in 100 seeds; a checkpoint each second, in 48; and that with the log kept for an hour, in 20.
Searching 500 seeds passed, but a model that checked the change rejected it, since it only moved a failing test's limit.

**Fix.** The test keeps its 100 seeds, in a scenario where no checkpoint comes due, where 5 of 20 catch the bug. It also demands that the seed passes without the bug. The sweep of sound code gains eight such seeds, and keeps its old ones.
Another model has found it as strict.

**Left.** The command that replays a seed has no flag for the new scenario.
