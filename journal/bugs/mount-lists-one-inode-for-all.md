# A listing gave every file one inode number

**How it showed.** `find -printf %i` printed one number.

**Cause.** Listings had a placeholder, since FUSE's numbers are given out only by lookups.

**Fix.** Listings and `stat` show the inode of the file's first version.

**Test.** `mount::saving::a_file_has_one_inode_number_everywhere_and_in_all_versions`.

**Cost.** None measured.
