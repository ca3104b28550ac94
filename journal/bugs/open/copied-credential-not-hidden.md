# A running program could read a copy of a credential

**Found by** a model that read the manual.

**How it showed.** While a program ran, `cp access.toml copy.toml` in the cluster's folder let it read 1,647 bytes of the admin's credential.

**Cause.** Credentials are hidden file by file, when a program starts.

**Not fixed.** The copy is a new file that the worker's user may read, and any process of that user can read it, there or in any other folder.
`programs::like_a_shell::a_running_program_can_read_a_copy_of_a_credential_that_its_user_may_read` shows a task and a shell side by side. `--run-as` has no such hole.

**Why no guard holds.** A copy begins as an empty file, like any other, and a program that opens it then keeps it whatever is mounted later.
So only a guard that hides every new file of that folder can hold. But the folder may be a user's home or project, where programs must see new files, and
[Landlock's guard shows what comes of hiding them](../landlock-job-cannot-read-its-own-files.md).

**The cluster's own commands must make no such copy.** `node remove` did: it wrote its access file anew under another name, and renamed that over the covered one.
Linux drops a mount whose file is replaced from another namespace, so running programs read the admin's credential. It now writes in place, which gives up an atomic replacement:
the file is first lengthened by blank lines and synced, so that only a torn write of its one or two pages can damage it.
The test is `programs::credentials::the_access_files_stay_hidden_from_a_running_program_when_stores_are_added_and_removed`.

**A whole folder can be hidden where it is Tablestack's own.** Workers now do that for the default local cluster's: `programs::credentials::a_copy_in_the_default_clusters_folder_is_hidden_from_a_running_program`.
A folder that the user has named stays as it was. It may come to hold what programs need, as those of most tests do, and a keeper cannot notice that from behind its cover.
