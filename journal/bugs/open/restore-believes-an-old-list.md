# restore-believes-an-old-list

A restore that is given an outdated copy of the list `revoked` lets later revoked credentials in again.

**Who found it.** A model that tested [the fix of the two folders](../two-folders-pass-for-the-clusters.md).

**How it showed.** [Its script](../../../checks/known/assorted/restore-believes-an-old-list.py) has the steps.

**Cause.** A named folder that has the list is believed, so that a cluster can be restored after its folder is lost.

**Not fixed.** The old cluster is gone, and the backup is older than the revocation, so nothing shows that a copy is out of date. Refusing all copies would refuse the restore that is most needed.
