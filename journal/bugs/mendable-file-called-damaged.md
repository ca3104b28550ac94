# A file that could still be mended was called damaged

**How it showed.** The fault trial `--only rot-and-rebuild`: while a store that had been replaced had the only good copy of some files, `verify` was told that they could not be read. A task would have failed on such an input.

**Cause.** A replica answered alike for bytes that were freed, that were lost, and that it was still looking for. Once all voters had answered so, the client gave up for good.

**Fix.** A replica whose rows have the extent says that it is mending it, until every store has denied it. The client then asks again until its timeout, and reports an outage.

**Test.** That trial, and `lost_bytes::a_store_that_was_replaced_keeps_the_last_good_copy_until_the_others_have_it`.

**Cost.** A new refusal in the protocol. A fetch that fails asks the replica thread for one row.
