# A few fetches put a store out of memory

**How it showed.** `observer-fetches-kill-store`: a read-only credential sent one fetch of 60 MiB on each of 200 connections, 5,200 bytes in all. The store passed 2 GB in 2 s.

**Cause.** Reading was bounded for each connection. The credential's budget for unread answers was asked only when the bytes had been read and copied.

**Fix.** A fetch takes its size from a budget of its credential before it reads, and waits for that if need be.

**Test.** `cli`: `an_observers_large_fetches_take_turns`.

**Cost.** A store reads at most 256 MiB at a time for all workers that share a credential, and 64 MiB for an observer. The effect on speed was not measured.
