# A handle from before a restore cancelled a restored job

**Who found it.** A model that tested the fixes of restores, and had not written them.

**How it showed.** A Python program had attached to a trial job, and wrote nothing. After the restore it cancelled the job that had the same number. One run ended with:

    the restored job is cancelled

**Cause.** A restore [shut out only the clients that had written](new-clusters-clients-outlive-a-restore.md). But a reader holds numbers too: of jobs, files and a mailbox's version.

**Fix.** Any answer of the application's procedures binds a client to the rows from before the restore. The map and the other built-in reads do not. The error says to restart the client. This also covers a mount that has only read.

**Test.** `outliving::a_client_that_has_read_is_shut_out_and_one_that_only_waits_gets_the_restored_mail`.

**Cost, and what is left.** A program that has only looked at the new cluster must connect again after the restore.
