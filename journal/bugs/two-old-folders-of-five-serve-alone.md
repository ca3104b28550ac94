# Two old folders of five served alone

**Found by** a model that tested `e2210dd9`.

**How it showed.** A cluster grew from two replicas to five. The first two stores, on folders from before that, gave old bytes and took a write that was then lost.

**Cause.** Only a store that had been a partition's sole voter left the mark `FOLDER.grown`.

**Fix.** Each store leaves it whenever one of its partitions gains voters. A folder with a log and an older map waits for another store's.

**Test.** `replicas::two_first_stores_on_folders_from_before_three_more_joined_wait_for_those`. It failed on a build from before the fix.

**Cost.** To go back to copies of folders from before any rise of the number, delete the marks.
