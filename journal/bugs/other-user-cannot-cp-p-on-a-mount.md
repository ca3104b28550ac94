# Another user could not `cp -p` on a mount

**Found by** a model that tested the mount beside `--run-as`.

**How it showed.** On root's mount with `--allow-other`, another user's `cp -p` and `install` failed on files that it had just made, and `git` refused its new repository.

**Cause.** Without `--owners` a new name got no owner, and so was shown as root's. Linux refuses a stranger's ACL before it asks the mount.

**Fix.** A name that another user than the mount's makes is that user's. The mount still lets everybody act as its owner.

**Test.** `mount::standing::another_users_new_file_is_that_users`.
