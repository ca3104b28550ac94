# Root emptied a folder that a program had put in the place of its own

**How it showed.** Under `--run-as`, in a scratch folder that is writable and not sticky, a program gave root's folder the name of its keeper's, and killed the keeper. The worker then deleted root's files.

**Cause.** The worker entered only the folders of one owner, but took that owner from the top folder that it found.

**Fix.** It is told whom programs run as, and enters no other user's folder, the top one included.

**Test.** `cli`: `root_does_not_empty_a_folder_that_a_program_has_put_in_the_place_of_its_own`.

**Cost.** None.
