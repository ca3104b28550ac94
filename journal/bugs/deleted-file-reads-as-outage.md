# A replaced file read as an outage

**How it showed.** `deleted-file-reads-as-outage`: with one store down, a file was replaced under its reader, who was told at once that the partition was unavailable.

**Cause.** A fetch gives up early when a majority lacks the bytes, so that its caller can look whether it still wants them. But it gave the error of an outage, so no caller looked.

**Fix.** That case has an error of its own. A file's reader then looks at the path, and says that the file has changed, or else asks again until its timeout. Readers of messages and of tasks' logs look again too.

**Test.** The story `a_file_that_is_deleted_under_a_reader_is_called_so_though_a_store_is_down`.

**Cost.** The client library has one more kind of error, which counts as unavailability. [It has gone since](lost-input-reruns-without-end.md): the fetch asks the leader instead.
