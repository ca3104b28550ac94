# blank-line-in-a-list-reruns-everything

`exec --each --reuse` runs every item again whose line has moved, as after a blank line is added above it. Add items at the end.

**Who found it.** A model that tested the command line.

**How it showed.** [Its script](../../../checks/known/commands/blank-line-in-a-list-reruns-everything) has the steps. The bug breaks J30, J36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the second run exited with 0, and 20 of 20 programs ran again

**Likely cause.** A task's id is its line's number, and reuse compares ids.

**Not fixed.** No code was tried. To count items and not lines would change the ids that the manual promises, so a command that finds its line by `TABLESTACK_TASK` would silently get another. To leave the id out of the seal would reuse that command's output for the wrong line.
