# `status` and `node settle` were content with holders that were stopped or old

**Found by** a model that tested the holders and had not written it.

**How it showed.** For 7 s after a holder had stopped, or had started on an old disk, `status` exited with 0. The runbook's loop went through three holders in 4 s, and lost 5 of 6 files. `settle` ignored silent holders. After an unsafe recovery `status` exited with 0 with one replica of three.

**Cause.** Each command had its own test, on what partition 0 had last heard.

**Fix.** `Survey::confirm` is the one test. It calls every holder, which vouches only once it has checked its disk, then asks the owners, and wants all replicas. `settle` waits for it. The metric and the view `volumes` count a volume with a lost block as `status` does.

**Test.** `holders::neither_status_nor_settle_nor_a_drain_takes_silence_for_success`, `copies::status_is_not_content_with_a_holder_that_is_back_on_an_old_disk_until_it_has_caught_up`, `hasty_operator`, and the last steps of the test in `nodes.rs` that abandons two stores.

**Cost, and what is left.** `status` opens a connection to each holder. Views and metrics read rows, so they learn of a silent holder 7 s later.
