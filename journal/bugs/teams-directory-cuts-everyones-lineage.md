# One team's directory cut every submitter's lineage

**Found by** a model that tested `e2210dd9`.

**How it showed.** Once any team had a directory, each submitter's lineage ended at every outside output, without a word.

**Cause.** The walk goes through the copy under `/.outside`, which is closed to all submitters.

**Fix.** The copies in the rows of a job that the asker may see are shown. Where rows are left out, a row with the `gap` `hidden` stands for them, and `fs lineage` warns. It tells that some closed task has used the file, and nothing else.

**Test.** `roles::directories::a_submitters_lineage_passes_its_own_exports_and_says_where_it_is_cut`. It fails on a build from before the fix.
