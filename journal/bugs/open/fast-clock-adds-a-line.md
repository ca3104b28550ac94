# fast-clock-adds-a-line

If a machine's monotonic clock runs fast, a killed program's last appends on its mount can land in a file that another machine has just emptied. The clock must have gained more since the mount last heard from the cluster than lay between the append and the emptying. A wrong wall clock does no harm.

**Who found it.** A model that read the code, as the lead `wrong-clock-adds-a-line`.

**How it showed.** [Its script](../../../checks/known/commands/fast-clock-adds-a-line) has the steps. It showed with a clock that ran 1.5 times as fast, after 4 s of silence. Wall clocks that were an hour ahead or behind did not show it.

**Cause.** A mount dates a write by the cluster's last time and its own monotonic clock, and compares that with the date of the truncation.

**Not fixed.** [A rule without clocks](../../mount-reads-leases.md) was built, lost a stopped logger's lines, and was undone. Only a round trip for each append could tell the two apart. For a task's attempt whose lease has run out, no clock decides.
