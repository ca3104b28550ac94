# A reused temporary folder took a new file with it

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A file that was saved during the comparison of a folder was deleted with it.

**Cause.** The folder was listed under no watch.

**Fix.** An old output folder is watched before it is listed, and the commit expects the watch and each node.

**Test.** `stale_folders::a_file_that_arrives_after_the_listing_keeps_its_folder` has the commit's check. No test forces the race in a worker, but the finder's script aims at it, and now keeps the file.

**Cost.** Reusing a folder checks and seals each of its items.
