# A link's URL had only a part of its file's lineage

**Found by** a model that tested earlier fixes, as a lead. Another reproduced it.

**How it showed.** A task wrote `latest/x`, and others read `v1/x` and `last`. Neither was a descendant of `latest/x`. A folder's URL had no descendants, and no error in SQL.

**Cause.** A walk began only at the versions under the URL that it was given.

**Fix.** It also begins at the same file's other URLs in the same records, among which is the real one. A URL with recorded files below it is an error, as a cluster's directory is.

**Test.** `investigating::a_file_has_one_lineage_under_all_its_recorded_urls_and_a_folder_has_none`.

**Cost.** One more question for a `file://` origin. A URL without any record scans all records, as a deleted path does.
