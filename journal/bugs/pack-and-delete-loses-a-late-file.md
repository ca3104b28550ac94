# A task deleted its input folder with files that it had never seen

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A task deleted its input folder with files that it had not been shown.

**Cause.** The check of an input folder ignored new names.

**Fix.** The folder is listed under a watch, and the commit expects that watch and each listed node. From format 13 on, a failed expectation runs the task again.

**Test.** `programs::reuse::validation::a_file_that_arrives_while_its_folder_is_packed_and_deleted_is_packed_too`. A second model reported the same as `deleted-input-folder-takes-unread-files`.

**Cost.** A commit has a step for each item of an input folder. Tasks that write into a folder that they all read are done one at a time.
