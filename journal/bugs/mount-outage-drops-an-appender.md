# An outage dropped one of two appenders' lines

**Found by** a model that tested the mount and had not written it.

**How it showed.** Two programs on one machine ended during an outage. The mount promised to save both lines, and then refused one.

**Cause.** They had two entries of one file, and both saves were in doubt. A version keeps one signature for each name, and the mount had one name, so the first save hid whether the second had landed.

**Fix.** Each draft with a save in doubt signs under a name of its own (`Signers`).

**Test.** `mount::appending::an_outage_drops_neither_of_two_appenders`.
