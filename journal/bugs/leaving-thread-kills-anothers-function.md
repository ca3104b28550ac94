# A thread that left killed another's function

**Found by** a model that repeated the recorded check, when a worker of `e2210dd9` panicked in a rolling upgrade.

**How it showed.** A process of eight workers was drained, or got SIGTERM, while it ran functions. They were killed, and ran again or failed with "JoinHandle polled after completion", in eight runs of eight.

**Cause.** The process's threads share its interpreters, but each is served by the thread that started it. An idle thread left first, and dropped all that it served.

**Fix.** A thread whose workers have left goes on serving until the process ends.

**Test.** `what_a_worker_has_started_is_served_after_its_thread_has_left`. The fix came last, and no tester has tried it.
