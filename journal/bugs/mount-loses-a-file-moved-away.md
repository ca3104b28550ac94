# A file that another machine had moved to another directory lost its save

**Who found it.** A model that read the journal. The model that mended the mount wrote the script.

**How it showed.** After `mv log archive/` on another machine, a logger's next line was refused, and stayed only in the scratch folder.

**Cause.** Nothing leads from an inode to its name, and the mount [searched only the file's own directory](mount-loses-the-save-of-a-renamed-file.md).

**Fix.** The search goes on through the tree, the nearest directories first (`moves.rs`). A lock on a file that has bytes searches likewise. The options were weighed by reasoning:

| option | verdict |
| --- | --- |
| an index from inodes to names | a second row for every moved file, on another partition, which each rename and deletion must keep |
| a bounded list of each partition's last moves | forgets the log that was moved an hour ago, and every partition must be asked |
| a search | chosen. It needs no format, and only a missing file pays |

**Test.** `mount::appending`: `a_save_follows_a_file_that_another_machine_has_moved_to_another_directory`, and the same for a lock. Three tests had moved a file to get a save refused, and now delete it.

**Cost.** A file that was deleted is searched for in vain, so the search ends after 2,000 directories or 100,000 names. A file that has gone further still counts as deleted: its save fails, its bytes are kept, and its script is stopped.
If the search meets a partition that is down, the save is put off until that is back.
