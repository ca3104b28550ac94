# The same bytes mix two runs' lineage

**Found by** a model that tested `ae769f58`.

**How it showed.** Each night a task writes "PASS" to one S3 object, and a later job reads it. One night's report then descends from later nights' samples too. No row is missing. [The script](../../../checks/known/operator/same-bytes-mix-two-runs-lineage.py) shows it.

**Cause.** An object's version is its ETag, which follows from its bytes.

**Not fixed.** No code was tried. Three designs failed on paper, each by dropping true rows, which is worse for whoever deletes what a bad sample has tainted.

| design | what it drops |
| --- | --- |
| Join a reader to the last export that ended before it | The writer of a reader that ran for long. And an export publishes before it commits |
| Record the receipt that the reader saw | The same: between the two, the earlier receipt still matches |
| Add the upload's tag to the version | All readers of folders, since a listing has no tags |
