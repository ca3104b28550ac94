# A worker that was set aside broke the dashboard

**How it showed.** While any worker was `set aside`, the panels of workers, events and failures kept what they had shown before, or
stayed at *Loading…*. The page called itself stale, and gave an error of the browser's as the reason. So it failed just when a worker was broken.

**Cause.** Each worker's square has its state as a class. This state has a space, for which the browser throws, and all that was drawn after the squares was left out.

**Fix.** The class is `set-aside`, and has the colour of a warning. The colour of the event `unsafe_recovery` was likewise still under that event's old name.

**Test.** `a_worker_that_is_set_aside_is_shown_and_so_is_what_follows_it_on_the_page` in `web/dashboard.rs`, with a real browser and a worker that lacks its scratch folder.

**Cost.** None.
