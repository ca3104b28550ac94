# A restored job replaced a later job's object

**Found by** a model that tested `e2210dd9`.

**How it showed.** A backup was taken while a job ran. A later job then published a corrected object. After a restore, the first job ran again, replaced that object, and was done.

**Cause.** The receipt that told of the later job was not in the backup.

**Fix.** A restored partition keeps the dates of the backup and of the restore, and gives them to the tasks of the jobs that the backup had. Their exports replace no object from between those dates.
An object passes if it is the one for which the backup has a receipt, or if it has the job's own bytes, which the export reads to find out. Putting a job's number into each object was rejected: a file on a disk has no place for it, and a restored cluster gives the numbers out again.

A program that writes other bytes at each run fails its export if it had finished before the cluster was lost. The check trusts the server's clock, and needs a backup of format 15.

**Test.** `test_restores.py` in `crates/outside/tests`. Its case of a later job is the finder's script, which showed the bug on the build before this fix.
