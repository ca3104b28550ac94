# A refusal stopped a program before its own `close`

**Found by** a model, when the check `a_handle_never_acts_on_another_file_that_has_taken_its_path` failed once on a busy machine.

**How it showed.** One thread's `mkdir` got `EIO`, while another was about to get `ESTALE` from its `fsync`.

**Cause.** A file is saved before its writer asks if the same process saves a later one, or if a child closes its copy at `exec`. By its log, the check most likely met the second. If that save was refused, it counted as a refusal that nobody would hear of.

**Fix.** Such a refusal spares the writing process until it closes the file. The script's other processes are stopped as before.

**Test.** `mount::ordering::a_program_is_not_stopped_for_a_file_that_it_has_yet_to_close`. It fails with the binary of `e2210dd9`.
