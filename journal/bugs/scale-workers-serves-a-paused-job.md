# `scale-workers` started workers for a paused job

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** Beside a paused job it started 15 workers in 20 s, which did nothing.

**Cause.** It counted all ready tasks.

**Fix.** It leaves out those of paused jobs.

**Test.** `test_commands.py::test_the_scaler_starts_no_worker_for_a_paused_job`. The old script wants 8 slots there.
