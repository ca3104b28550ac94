# A function failed because its worker had lost its scratch folder

**How it showed.** In the histories' `aimed`, seed 46005, a worker's scratch folder went just as an interpreter started. One sound function failed for good.
Four checks complained, since the other results of its job were then not read. Nothing was lost.

**Cause.** The keeper notes that a failed program's folder has gone, and the task then gets [a second opinion](../broken-workers.md). The worker ignored that note for an interpreter.
And a function that only raised never reached the keeper, since its interpreter lived on.

**Not fixed.** An interpreter's death should be judged by the same note, and an interpreter should exit if its function has raised and its folder has gone. `job retry` runs the function again.
