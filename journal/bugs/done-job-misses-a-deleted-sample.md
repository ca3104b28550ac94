# A done job's name missed a deleted sample

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A nightly command with a fixed name was repeated after a file had gone from an input folder. It exited with 0 if the program's output was temporary.

**Cause.** The count of the folder's files was kept only on the outputs, and no count passed for no change.

**Fix.** A done job's name exits with 0 only on proof: every input of its programs is a cluster file, seen unchanged or removed by the job. The search of folders is deleted. This was its third repair, and a folder keeps no record of what has left it.

**Test.** `submitting::an_ended_job_with_an_input_folder_or_a_url_is_no_success`. The code before the fix exits with 0 in both of its cases.

**Cost.** A script that repeats a finished job with an input folder or a URL gets exit code 1, and an error that names `job wait`.
