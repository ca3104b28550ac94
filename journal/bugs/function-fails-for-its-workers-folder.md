# A function failed because its worker had lost its scratch folder

**How it showed.** In the histories' `aimed`, seed 46005, a worker's scratch folder went just as an interpreter started. One sound function failed for good.
Four checks complained, since the other results of its job were then not read. Nothing was lost.

**Cause.** The keeper notes that a failed program's folder has gone, and the task then gets [a second opinion](../broken-workers.md). The worker ignored that note for an interpreter.
And a function that only raised never reached the keeper, since its interpreter lived on.

**Fix.** The worker judges an interpreter's death by the same note, and an interpreter exits if its function has raised and its folder has gone.

**Cost.** A function that deletes its own working folder and then raises looks the same. It runs again if there is a second worker. Its caller gets `TaskFailed` with the exception's text, and no longer the exception itself.

**Test.** The attack `test_a_function_whose_folder_goes_runs_elsewhere`. Both its cases fail on `6c3efe7e`, and pass on `85cb55ab`.
