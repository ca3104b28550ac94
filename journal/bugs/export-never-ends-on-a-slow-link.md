# An export never ended on a slow link

**Found by** a model that tested `e2210dd9`.

**How it showed.** Four files of 64 MiB over 28 Mbit/s were aborted every minute.

**Cause.** `reqwest` counts its read timeout from a request's start, and all parts shared the link.

**Fix.** Requests that write have no such timeout. Each minute, a `HEAD` asks whether the server still answers. While it does, a request may be as slow as 1 KiB/s. So one stuck part on a live server now takes two hours to be given up, unless TCP notices. The export took 78 s, of which the link needs 77.

**Test.** `test_a_part_may_take_minutes_while_the_server_answers` in `test_requests.py`. It fails on a build of `e2210dd9`.
