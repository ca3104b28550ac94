# After a chmod, --reuse merged a dropped sample

**Found by** a model that tested `97928c34`.

**How it showed.** Somebody changed the mode of one sample's output, on a mount. The sample was dropped from the job, which was then done under `--reuse` with that sample still in its merge.

**Cause.** A change of mode, owner or access time counted as an edit. That dropped the file's seal and its record of displaced jobs, and made it a user's file, which is never a remnant and is never replaced.

**Fix.** From format 15, such a change leaves an output its task's, and moves only its ctime. An output that had such a change before the upgrade stays a user's, and so does one whose time of modification is set.

**Test.** `a_change_of_mode_leaves_an_output_its_tasks` in the scenario `stale_folders.rs`. The old code makes a user's file there. The finder's script showed the bug before the fix.
