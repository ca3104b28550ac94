# An array's number was also its first element's

**Found by** a model that tested the release and had not written it.

**How it showed.** Snakemake's Slurm plugin took all elements for done when the first was, and saved a total of 4 for 6. `scancel` of the first element's own number cancelled the array.

**Cause.** The first element had the array's number. The plugin lists only `JobIdRaw`, and gives every element the state of that number.

**Fix.** No element has the array's number. A report that has `JobIDRaw` and no `JobID` gets a line for it, which ends with the last element, and is complete only if all are. Slurm's own rule, the last element to start, leaves a race. A line in every report would break whoever counts elements.

**Test.** `crates/cli/tests/cluster/slurm`: `an_arrays_number_is_no_elements…`.

**Cost.** An array takes one more number.
