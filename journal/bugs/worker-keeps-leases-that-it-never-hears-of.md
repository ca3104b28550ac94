# A worker keeps the leases of tasks that never reach it

**Found by** a model, in [the second sick night](../runs/bad-and-sick-nights.md) on a thousand nodes.

**How it showed.** One machine's port dropped large packets both ways. Three sessions of its worker kept 80 leases for five minutes, until we gave up, and so the night never ended. `status` named the machine.

**Cause.** The worker's connections to the stores had sent everything, and were closed at its end only. So the stores' side was stuck, behind a large frame of assignments. The worker kept connecting anew and asking for them, and that renewed the leases.
A session that gets no answer for 15 s is fenced, but these were not, so some small answers must have come through. We did not see those answers.

**Fix.** A session that knows of assignments, and has received none of them for 20 s, is fenced as if its leases had lapsed.

**Test.** `a_session_whose_assignments_never_come_is_fenced_though_its_heartbeats_are_answered` in `crates/worker/src/ledger/tests.rs`. It has not run without the fix.
The bug also shows on one machine, in namespaces: three machines of eight workers each, one of them sick, with 1,500 tasks of half a second on four partitions. Without the fix, that job had not ended after 75, 75 and 200 s.
With it, in a debug build, it took 88, 101 and 131 s. A single sick worker did not show it in three tries: its session was fenced, and the job took 30 s.

**Left.** A fenced session still tries to report for 25 s, which keeps its leases. The worker then takes new tasks under a new name, and is not set aside for this. So it can cost a job about 50 s several times. [That has since been fixed](deaf-worker-keeps-taking-tasks.md).

**A wrong guess.** We first took a stuck report for the cause, and [limited the renewals that may overtake one exchange](../spikes/overtaken-exchanges.patch). That patch compiled in an earlier form, and never ran. A port that dropped only what the worker sends held a job up for 6 s, in one try.
