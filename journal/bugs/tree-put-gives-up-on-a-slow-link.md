# A tree's put gave up on a slow link

**Found by** a model that tested `97928c34`, and found it in `e2210dd9` too.

**How it showed.** `fs put --recursive` of small files over a healthy 1 Mbit/s link exited with 3: "the call is waiting for another partition".

**Cause.** The question for a parked call's answer queued behind the other uploads, and a plain timer ended it. A call that had expired on its way then had no time left for another try.

**Fix.** That question gets credit for a moving link like any request. The wait ends when the partition says that the call is still parked, or is silent. A wait that a moving link has drawn out past its timeout gives the call a new one. The first change alone did not mend the script.

**Test.** `thin_links::a_parked_call_hears_its_answer_behind_a_large_call`, in `driver`.
