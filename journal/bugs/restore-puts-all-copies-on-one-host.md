# A restore put all copies of a volume on one host

**Who found it.** A model that tested the fixes of restores, and had not written them.

**How it showed.** Only one of three hosts had room. `restore` exited with 0, and 21 of 40 files could not be read without that host.

**Cause.** [Passing over full holders](backup-does-not-fit-its-own-machines.md) counted the holders that were left, and not their hosts.

**Fix.** The plan follows the rule for writes, and the restore is refused for lack of room before the cluster closes.

**Test.** The kernel's `a_restore_does_not_fit_once_only_one_host_has_room`.
