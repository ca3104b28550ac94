# A replaced outside object lost a live file's lineage

**Found by** a model that tested `e2210dd9`.

**How it showed.** A sample made an object, which made a report. Once the object was replaced and its records were due, the report no longer descended from the sample.

**Cause.** The poll before a drop asked only for readers of inodes, and a reader of an object is indexed by its URL.

**Fix.** From format 15 a second index has the hashes of outside versions, and the poll asks about those too. When the last reader on a partition is dropped, all partitions are told at the next second. Older records are indexed in the background, and no orphan is dropped until then.
The index of URLs would have needed no new rows, but each question would have unpacked every record that ever read the URL.

**Test.** The model in `lineage::a_record_stays_while_a_file_descends_from_it_and_then_goes` now has outside objects, and a quarter of its seeds begin under format 14. It was not run without the fix.

**Cost.** One more row of about 20 bytes for each outside object that a task reads or writes.

**Limit.** A task that read the object, and commits only after the poll, keeps nothing. That needs an orphan that is due within the time of one task.
