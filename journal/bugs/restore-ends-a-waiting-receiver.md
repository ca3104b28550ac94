# A restore ended a waiting receiver

**Who found it.** A model that tested the operator's tools.

**How it showed.** The receiver waited on a new cluster that spread names over more partitions than the backup did. One run ended with:

    the receiver got ValueError('the mailbox is on another partition')

**Cause.** The client kept the mailbox's home, which the restore changed.

**Fix.** The home is taken from the current map for each request. A receiver that is told of a wrong home asks again if its map has changed.

**Test.** `outliving::a_client_that_has_read_is_shut_out_and_one_that_only_waits_gets_the_restored_mail`.

**Cost, and what is left.** A receiver that has had an answer before the restore [is shut out](attached-handle-cancels-a-restored-job.md). The first send of an idle client can still get this error, and sends nothing.
