# Slurm's commands believe a user's name

**Found by** the model that fixed [forged records](../submitter-makes-anothers-slurm-jobs-vanish.md).

**How it showed.** With `USER=carol`, Bob's `sbatch` makes a job that `squeue` and `sacct` list as Carol's. [The script](../../../checks/known/slurm/slurm-user-name-is-believed) shows it.

**Cause.** The name is the submitter's login name. A credential has none, people share credentials, and one person may have several.

**What is mended.** Where two credentials have used one name, each job of another credential than the caller's is listed as `?NAME@CREDENTIAL`. So no job passes for one of somebody who uses the cluster.
The test is `slurm::strangers::a_job_under_anothers_name_says_whose_credential_it_has`. Such jobs still match `--me` and `--user`, since a job that calls `sbatch` has another credential, and an engine takes a missing job for dead.

**Not fixed** for a name that only one credential has used. The stores would have to know which names a credential may use.
