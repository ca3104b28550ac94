# Readers of a replaced file wait behind those of one that is still stranded

**Still open**, as the known issue `replaced-input-waits-behind-a-stranded-one`. No fix has been tried.
It came with [a fix](readers-of-a-stranded-file-hold-slots.md), which stays because the old bug stopped tasks that read nothing.

**How it showed.** The only good copies of two files of one partition were on a dead store, and each had a job of 40 readers. The second file was replaced.
106 s later its readers still waited for `an input`, though a new job that read it was done at once.

**Cause.** The tasks that rest for one partition are let out one at a time, by job and number, and nobody looks at the inputs of the rest meanwhile. Each turn in vain takes 75 s.

**The fix to try.** Whenever one is let out, queue the others too, a bounded number in each entry, so that their inputs are looked at anew. Those that match no set of suspects must stay where they are, or they would take the slots again.
