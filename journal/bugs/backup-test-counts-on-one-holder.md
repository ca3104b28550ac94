# The test of format 12's backup counted on one holder's share

**Who found it.** A model that ran the test beside an unrelated fix.

**How it showed.** `format12::a_backup_goes_on` failed once: `holder-1` had under 1 MiB after the restore, though every file had been read back whole.

**Cause.** By reading: a restore draws each volume's holders from the stores and the holders alike. The failure did not repeat.

**Fix.** The restored cluster must have over 1 MiB for each such node, in all. The recorded folders, whose placement is fixed, keep the old check.
