# Two tasks deleted each other's input folder

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** Two tasks deleted each other's input folder, and both were done.

**Cause.** The worker checked the folder before the commit, and not in it.

**Fix.** The folder is listed under a watch, and the commit expects that watch and each listed node. From format 13 on, a failed expectation runs the task again.

**Test.** `programs::reuse::validation::of_two_tasks_that_delete_each_others_input_folder_only_one_is_done`.

**Cost.** A commit has a step for each item of an input folder. Tasks that write into a folder that they all read are done one at a time.
