# A reader got parts of two versions

**How it showed.** `mount-reader-gets-two-versions.py`: a neighbour appended while another machine replaced the file. A reader got
1 MiB of the old version, and 7 of the new.

**Cause.** An append that had lost a race was done again on the winner, which then became the draft under all handles.

**Fix.** That version is built beside the draft, and never shown through it. The draft notes how much of it is saved, and its
later appends go after the newest version too. New opens get a new entry.

**Test.** `mount::sharing::a_reader_keeps_its_version_when_a_neighbour_appends_to_another`.

**Cost.** An appender that reads through its own descriptor no longer sees the other machine's bytes, and may get `ESTALE` like
any reader.
