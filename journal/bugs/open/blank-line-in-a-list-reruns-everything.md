# blank-line-in-a-list-reruns-everything

`exec --each --reuse` runs every item again whose line has moved, as after a blank line is added above it. Add items at the end.

**Who found it.** A model that tested the command line.

**How it showed.** [Its script](../../../checks/known/commands/blank-line-in-a-list-reruns-everything) has the steps. The bug breaks J30, J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the second run exited with 0, and 20 of 20 programs ran again

**Likely cause.** A task's id is its line's number, and reuse compares ids.

**Not fixed.** No fix was tried.
