# A temporary output was deleted though another job had yet to read it

**Who found it.** A model that read the manual for caveats that hide a bug.

**How it showed.** The other job's task failed with "no such file".

**Cause.** A ticket asked only its own job's parts for readers.

**Fix.** It asks every running job on each partition, and an output that one of them names stays for good. To wait for that job instead would let any job hold up another's end. A ticket that has been held goes round once more, since jobs may have come meanwhile.

**Test.** `programs::reuse::ownership::a_temporary_output_stays_while_another_job_has_yet_to_read_it`.

**Cost.** While any job has temporary outputs, the other running jobs keep a count of their pending reads, at a row for each path. Only the partitions of the output's job are asked. It needs format 13.
