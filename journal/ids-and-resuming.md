# An id's second use is an error, unless the job is being resumed

**Problem.** A second task under an id was a repeat if a digest of its call was the same. Equal calls have different pickles, so 225 lines described functions, classes, sets and cycles. The digest still [failed equal calls](bugs/equal-future-fails-a-shared-id.md), and [took an edited module for the same](bugs/lookup-gives-a-different-call-the-old-result.md). No digest can know what a library or a file outside the call does.

**Choice.** Nothing is compared. The user says `resume=True`, or a second use is an error. Three places can see one:

| who | knows | and |
| --- | --- | --- |
| the executor, or the running task | the ids that it has used | raises `ValueError` |
| an executor that has not begun its job | the answer of the id's partition | raises `ValueError`, and the job is unharmed |
| the id's partition | the *signature* of the first submitter | adds a failed task, as for a different digest before |

The signature takes the digest's place after the call's pickle, so the stores have not changed, and a cluster of format 13 does the same. An executor draws its signature, and a task's is a hash of its id. So a batch that is sent twice, or a parent that runs twice, is no second use. A call that resumes has no signature, and the stores take it for a repeat.

| option | verdict |
| --- | --- |
| Leave all to the stores | A script that is run again without the option would fail its job for good. Its other tasks would meanwhile take the old results as arguments |
| A field of format 14 for the signature | It would cover programs too, but a cluster that is not raised needs the signature in the call anyway. Without it, two equal programs that cannot see each other count as one. Their definitions are compared exactly, so that is no guess |
| Let `submit` raise if the partition does not answer | Tried. A fault test demands that an executor queues its tasks through an outage, so the stores decide then |

**Cost.** In a job that the executor has not begun, each new id takes a round trip. In its own job, a `submit` with an id fell from 700 to 180 µs of CPU (debug build, busy machine).

**A killed program** drops the tasks that it has not flushed. Nothing had confirmed them, and the manual says so. With ids and `resume=True` it adds the rest when it is run again, as a test shows.
