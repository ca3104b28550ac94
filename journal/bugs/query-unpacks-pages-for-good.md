# A query unpacked pages for good

**How it showed.** `query-unpacks-pages-for-good`: one `count(*)` grew a new leader by 150 MiB for each million tasks.

**Cause.** To read a packed page kept both its forms, in the live table too.

**Fix.** A scan [unpacks a portion at a time](../../docs/disks.md#running-out-of-room), into a copy of its own. This had been mended already.

**Test.** `room::a_query_over_everything_fits_in_full_stores`.

**Cost.** Each query unpacks again.
