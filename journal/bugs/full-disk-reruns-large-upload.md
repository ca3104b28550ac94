# A disk that filled during a large upload ran the task again

**How it showed.** `full-disk-reruns-large-upload`: a program's output of 200 MB took one disk under its reserve for 30 s, and the program ran twice.

**Cause.** [Only a task's first 16 MiB waited for room](full-disk-reruns-programs.md). Beyond that it gave up after 15 s, since it might itself be what had filled the disk.
And any block gave up after 15 s if one of its tries had gone unanswered, since that wait then ended as an outage.

**Fix.** It waits for 45 s, counted anew for each block. Nothing tells a task that will never fit from one for which room is about to be made. Without any limit, one such task would keep the whole cluster refusing new work until somebody cancelled it.
A block that has been refused for lack of room is reported so, whatever became of its other tries.

**Test.** The story `a_large_upload_waits_for_a_disk_that_fills_on_the_way_but_not_for_ever`, and the driver's `a_block_that_finds_no_room_is_told_so_though_an_earlier_try_went_unanswered`.

**Cost.** A task whose output can never fit keeps its partitions full for twice 45 s before it fails, where that was twice 15 s. Cancelling its job ends that sooner.

**Open.** A task that has uploaded 16 MiB still runs again if a disk stays full for longer, as the script now shows with 70 s. Ten minutes and two were tried, but a task that can never fit must fail within three,
which `test_an_output_that_no_disk_could_hold_fails_its_task` checks. To tell the two apart, a refusal would have to say how large the disk is. Or the worker could give its blocks back and send the file again, without running the program again.
