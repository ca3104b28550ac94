# `--reuse` merged a dropped task's part from a program's folder

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A merge took in a dropped task's part.

**Cause.** The search for remnants skipped all that lay in a sealed folder.

**Fix.** It skips only what bears the input folder's own seal.

**Test.** `programs::reuse::remnants::a_dropped_tasks_part_is_not_merged_whatever_made_it_and_its_folder`.

**Cost.** Some runs that were done now fail, and name the file.
