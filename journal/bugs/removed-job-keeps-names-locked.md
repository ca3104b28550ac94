# A removed job kept its inputs locked

**How it showed.** `removed-job-keeps-names-locked`: tasks read one file that was up and one that was down. After their job was cancelled and removed, `fs mv` of the healthy directory still had no answer.

**Cause.** A parked start was given up only when its inputs had arrived, and kept its lock requests until then.

**Fix.** Stopping or removing a job unparks its starts.

**Test.** `outages::a_stopped_job_lets_go_of_its_inputs`.

**Cost.** Stopping or removing a job reads the partition's parked transactions.
