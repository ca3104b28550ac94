# A stopped logger lost its lines since a rotation

**Found by** a model that tested this round's fixes. No release had it.

**How it showed.** A logger with `>>` got SIGTERM, and all that it had written after another machine's truncation was refused, with its neighbours' lines.

**Cause.** [A fix](../mount-reads-leases.md) refused every killed writer's appends after any truncation.

**Fix.** Only a lost attempt's are refused so. For others, the time of the last write decides again.

**Test.** `mount::ordering::a_stopped_logger_keeps_its_lines_from_after_a_rotation`. The tester's script failed without the fix, and passes.
