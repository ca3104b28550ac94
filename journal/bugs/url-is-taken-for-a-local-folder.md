# A URL was taken for a local folder

**How it showed.** `backup s3://bucket/backup` exited with 0, and had written to a local folder named `s3:`. So had `fs get --recursive`, Python's `get` and `sbatch --output`. Python's `put` made `/s3:` in the cluster.

**Fix.** One check, `local_file::refuse_url`, refuses a path whose first name ends in a colon. That covers `s3:/bucket`, to which Python's `Path` shortens a URL, and fsspec's chains.
The command line applies it to every argument of the type `PathBuf`, so a new option needs nothing.

**Tests.** `local_files::no_command_takes_a_url_for_a_local_path`, `slurm::variables::a_url_is_no_file_or_folder_of_a_job`, and Python's `test_no_copy_takes_a_url_for_a_path`.

**Cost.** A folder of such a name must be written with `./` in front.
