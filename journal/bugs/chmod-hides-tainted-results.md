# A chmod of an outside file cut the lineage

**Found by** a model that tested `e2210dd9`.

**How it showed.** After `chmod g+w` or a hard link on an exported file, what was made from it no longer descended from its inputs, and nothing said so.

**Cause.** A file's version has its ctime, and the views joined on the whole version.

**Fix.** From format 15 a record leaves the ctime out, and the walks and the index ignore that of older records. Any other change, such as `touch`, cannot be told from a replacement. The walks then show the read with the `gap` `changed`, and `fs lineage` warns. They do not go through it, since an operator deletes what is listed.

**Test.** `investigating::lineage_passes_an_outside_file_whose_mode_has_changed_and_tells_of_one_that_was_edited`. It fails on a build from before the fix.

**Cost.** A walk reads the records of a URL that it reaches up to twice more.
