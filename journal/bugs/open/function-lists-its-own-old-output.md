# function-lists-its-own-old-output

Under `reuse=True`, a function that lists the folder that it writes into sees its own old outputs there, so a count or an index differs from a fresh run's. Write the result to another folder.

**Who found it.** A model that tested `--reuse`.

**How it showed.** [Its script](../../../checks/known/tasks/function-lists-its-own-old-output.py) has the steps. The bug breaks J36 and J86 of [the promises](../../../checks/PROMISES.md). One run ended with:

    a fresh run counts 1, and the unchanged run with reuse gives 2

**Cause.** The commit overlooks the names that the function writes (`ChangedPaths`), since libraries list the folders that they write into. Nothing hides those names from the listing, as it does for a program.

**Not fixed.** The worker would have to know a function's old outputs before it runs, or run it again with those names hidden.
