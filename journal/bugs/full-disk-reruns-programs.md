# A full disk ran finished programs again

**How it showed.** `full-disk-reruns-programs`: a disk was short for 50 s, and a program that had ended ran three times, though no worker was lost.

**Cause.** An upload waited 15 s for room, as for a partition that is down. The attempt was then given back.

**Fix.** A task's uploads wait for room for as long as its lease lives, until 16 MiB of them are saved. A task that holds more may itself be what has filled the stores, and would wait for ever. So it still gives up and runs again, and then waits before its first block.

**Test.** The story `a_tasks_upload_waits_for_a_full_disk_and_the_task_runs_once`.

**Cost.** A waiting task keeps its slots.

A task that has uploaded more [waits by how much of the disk it holds](full-disk-reruns-large-upload.md).
