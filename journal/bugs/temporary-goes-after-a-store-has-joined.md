# Temporary outputs went early after a store had joined

**Who found it.** A model that tested release `ddf19c2d` and had not written it.

**How it showed.** A store joined while two of five were down, and all recovered. Later, 7 of 40 temporary outputs were deleted though running jobs declared them as inputs.

**Cause.** Work partitions get the map only when a store or a partition is added, so they kept the stores' health as it was at the join. A ticket's detour went only through partitions that this copy showed as up.

**Fix.** [No other job is asked any more](../temporary-outputs.md#a-mark-in-place-of-asking), and the detours of older outputs visit every partition in use. From format 14 on, the work partitions' copy of the map shows all stores as up, and the raise sends them a new one.
To send the map at each change of health was rejected: that is a whole map to every partition, during an outage.

**Who else read that copy.** Nobody read its health. Opening a job, tending holders, naming heirs and planning a restore run on the map partition. Volumes go by the table of holders, which is kept current.

**Test.** `temporary_marks::work_partitions_keep_no_view_of_the_stores_health`.
