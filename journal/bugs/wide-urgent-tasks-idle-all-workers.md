# Wide tasks at four priorities idled all workers

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** While tasks that fit no worker waited at four priorities, another job's plain tasks all but stopped, with every slot idle.

**Cause.** A partition's fourth want had its own priority, but the width of the narrowest tasks below it. Each partition took the others' plain tasks for urgent, and sent its workers on.

**Fix.** Those narrower tasks get a want of their own, at their own priority.

**Test.** `steering::tasks_that_fit_no_worker_hold_up_nobody_at_any_number_of_priorities`.

**Cost.** One more want. It needs format 13.
