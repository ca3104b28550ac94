# named-job-misses-a-swapped-folder

After `fs mv` has swapped an input folder, repeating a done job's name exits with 0 on the old results. Use a new name.

**Who found it.** A model that tested the fixes of named jobs, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/named-job-misses-a-swapped-folder.py) has the steps. One run ended with:

    the repeat exits with 0; /out holds 'monday'

**Likely cause.** The check for changed inputs skips directories.

**Not fixed.** The fix for inputs that were written anew has left this case.
