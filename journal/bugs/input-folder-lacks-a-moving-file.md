# An input folder lacked a file that was moving within it

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A task's input folder lacked a file that was moving within it.

**Cause.** Two listings that both missed the file agreed.

**Fix.** The folder is listed under a watch, and the commit expects that watch and each listed node. From format 13 on, a failed expectation runs the task again.

**Test.** `watches::every_way_to_add_a_name_ends_a_watch` has the move, and `programs::reuse::validation::a_file_that_arrives_while_its_folder_is_packed_and_deleted_is_packed_too` the commit. No test moves a file during a listing, but the finder's script does: all its 200 tasks now counted the file.

**Cost.** A commit has a step for each item of an input folder. Tasks that write into a folder that they all read are done one at a time.
