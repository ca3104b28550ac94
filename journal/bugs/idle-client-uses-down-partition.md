# A running client put its first new file on a partition that was long down

**How it showed.** It had no script. With a partition down for six seconds, a mount that had been started before failed to make a file in a healthy directory, with `EIO` after its timeout. Its later files were saved.

**Cause.** A client [chooses among the partitions that are fit](new-files-go-to-down-partition.md) by its own map, and got a newer map only when a request was turned away. So it learned of an outage by sending a file there. The same held for the stripes of a large file.

**Fix.** Those choices use a [recent map](../../crates/db/driver/src/driver.rs). A client that has heard no status for a second asks the store that it heard last, in the background. After two seconds it asks up to three, and waits for the first answer.

**Test.** The simulator's `outages::the_first_new_file_of_a_client_that_was_idle_keeps_off_a_partition_that_is_down`, for a work partition and a bulk one.

**Cost.** One status a second for each client that uses files. After a pause, a client's first call on files takes one more round trip, or 250 ms more if none of its connections answers.
A call that is sent in the seconds before the map knows of an outage still waits for that partition.
