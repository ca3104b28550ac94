# A store erased a holder's folder

**Found by** a model that tested `97928c34`.

**How it showed.** A store was given the folder of another cluster's stopped holder as `--data`. It deleted the volumes there within seconds.

**Cause.** The store looked for others' files only where it keeps logs and checkpoints. Its owners then said that those volumes were gone.

**Fix.** A store refuses a folder that has the file `holder`, or files under `volumes/` and no mark of a store.

**Test.** `a_holders_folder_is_refused`, and `a_folder_with_a_users_files_in_the_stores_places_is_refused_untouched`. They were not run without the fix: what they assert is what the script showed to be false.
