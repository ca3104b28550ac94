# A wide task began long after its job was paused

**Who found it.** A model that tested `58d79661`.

**How it showed.** It began 15 s after `job pause`, and held up other jobs' functions meanwhile.

**Cause.** That of [the wait beside an idle worker](wide-task-stays-beside-an-idle-worker.md).

**Fix.** The same read says whether the job is paused. So it goes back within about the 1.5 s for which any task may wait for a turn.

**Test.** `programs::turns::a_wide_program_gives_up_its_place_for_a_pause_and_for_an_idle_worker`.
