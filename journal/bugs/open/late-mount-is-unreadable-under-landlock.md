# late-mount-is-unreadable-under-landlock

Where user namespaces are refused, a program gets `EACCES` in a folder that is mounted after its start, if that lies directly in a folder above the credentials.

**Who found it.** A model that checked the code's assumptions about Linux.

**How it showed.** [Its script](../../../checks/known/tasks/late-mount-is-unreadable-under-landlock) has the steps. One run ended with:

    the program has printed: cat: data/reference: Permission denied

**Cause.** Landlock can only allow, so `fence.rs` allows each entry of the folders above the credentials. The rule is on the mount point, and Landlock skips a mount point that is covered.

**Not fixed.** Only a rule on the folder above would reach the new mount, and that would allow the credentials too. Rules cannot be added to a running program.
Opening each entry as a folder first would make an automounter mount them all for every program, and would not help a mount by hand.
