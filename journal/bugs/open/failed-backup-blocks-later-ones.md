# failed-backup-blocks-later-ones

A backup that has filled its disk leaves its files there, so later backups fail even if they would fit. Back up into another folder.

**Who found it.** A model that tested the manual's promises.

**How it showed.** [Its script](../../../checks/known/operations/failed-backup-blocks-later-ones.py) has the steps. The bug breaks C38, C31 of [the promises](../../../checks/PROMISES.md). One run ended with:

    five backups of 60 MiB failed on a disk of 100 MiB, whose only finished backup has 10 MiB

**Likely cause.** Packs that have an index are freed only after a backup succeeds.

**Not fixed.** No fix was tried.
