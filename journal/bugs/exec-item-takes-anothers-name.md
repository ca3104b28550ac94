# `exec` left out a file or a variable whose name an item had taken

**How it showed.** `exec --array 1-9 --output part{}=/parts/{} --output part7=/extra/{}` made a task 7 with only the second output. It was done, and `/parts/7` never appeared. Inputs and variables were dropped likewise.

**Cause.** Names were compared before `{}` was filled in, and then put in a map that keeps the last.

**Fix.** They are compared for each item, before anything is submitted or printed.

**Test.** `cli`: `exec_refuses_names_that_an_item_makes_equal`.

**Cost.** If one of several names has a `{}`, the items are gone through once more before the job begins.
