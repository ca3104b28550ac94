# A wide task waited for its turn beside an idle worker

**Who found it.** A model that tested `58d79661`.

**How it showed.** A wide function waited behind one long function without bound, while another worker was idle.

**Cause.** The first wide task in a queue for turns was never given back.

**Fix.** Each second it asks its own partition and four others, by the new read `ShouldReturn`, and is given back if one has an idle worker that suits it. A time limit would have starved it again, as it went from one busy worker to the next.

**Test.** `programs::turns::a_wide_program_gives_up_its_place_for_a_pause_and_for_an_idle_worker`.

**Cost.** Five reads a second from each worker process that has such a task. The read waits for format 15. A task that has failed before does not seek an idle worker, since it may have to avoid that one.
