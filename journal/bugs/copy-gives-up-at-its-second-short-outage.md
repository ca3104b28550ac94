# A copy gave up at its second short outage

**Found by** a model that tested `e2210dd9`.

**How it showed.** `fs get --timeout 15` met two outages of 11 s.

**Cause.** Each outage restarted the object, and the patience was counted from the first.

**Fix.** Each part and range waits out its own outage, so a transfer keeps what it has done. A worker waits 20 s, or as long as the transfer has run. A command may now take twice `--timeout` to give up in mid-transfer.

**Test.** `test_an_outage_does_not_undo_the_parts_that_were_sent` in `test_requests.py`. It fails on a build of `e2210dd9`.
