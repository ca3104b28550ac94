# A job deleted an output that a later job had reused

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** A job deleted its temporary output after a later job had reused it.

**Cause.** The deletion expected only the version, which reuse keeps.

**Fix.** The deletion also requires that the output is still its job's.

**Test.** `programs::reuse::ownership::a_temporary_output_stays_once_it_is_another_jobs_or_a_users`.

**Cost.** It needs format 13.
