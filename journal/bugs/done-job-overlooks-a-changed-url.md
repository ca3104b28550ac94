# A done job's name overlooked a changed URL

**Who found it.** A model that tested `e2210dd9`, and had not written it.

**How it showed.** A nightly command with a fixed name was repeated after its `file://` input had been rewritten. It exited with 0.

**Cause.** The check gathered only the cluster's paths.

**Fix.** A done job's name exits with 0 only on proof: every input of its programs is a cluster file, seen unchanged or removed by the job. The client may not reach a URL. The check names every field of a program, so a new kind of input does not compile until it is considered.

**Test.** `submitting::an_ended_job_with_an_input_folder_or_a_url_is_no_success`. The code before the fix exits with 0 in both of its cases.

**Cost.** A script that repeats a finished job with an input folder or a URL gets exit code 1, and an error that names `job wait`.
