# `node abandon` left out partitions, and promised too much

**How it showed.** A test ran `node abandon` as soon as an emptied store had started. It said that the partitions serve again, and one stayed stuck. By reading, its warning also advised starting the lost stores on any folder, and was silent on the disk that is never freed.

**Cause.** A store answers `status` before all its threads have opened their replicas, and a replica that had not reported was not taken for lost.

**Fix.** The command waits until no voter is still starting, excused or not, says so, and otherwise changes nothing. The warning says when starting the stores loses nothing, that an old copy can lose as much without a word, and what becomes of moves, uploads, bodies and disk.

**Test.** `test_a_message_whose_body_is_lost_is_reported_and_holds_up_no_other` in Python's `test_mail.py` abandons at once, and met this in two runs of three. `an_unsafe_recovery_waits_for_a_store_that_has_not_opened_all_its_logs` among the cluster tests forces that timing,
and `an_excused_replica_that_has_not_reported_is_starting` is beside the survey.

**Cost.** A store that never finishes starting must be stopped and named.
