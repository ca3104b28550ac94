# A disk that filled during a large upload ran the task again

**How it showed.** `full-disk-reruns-large-upload`: a program's output of 200 MB took one disk under its reserve for 30 s, and the program ran twice. After a first fix it did so with 70 s.

**Cause.** [Only a task's first 16 MiB waited for room](full-disk-reruns-programs.md). Beyond that it gave up after 15 s, and later after 45, since it might itself be what had filled the disk.
It could not tell, for it did not know how large the disk was. And any block gave up after 15 s if one of its tries had gone unanswered, since that wait then ended as an outage.

**Fix.** A store's status says how large its disk is, less the reserve, and a block that finds no room asks its partition's replicas. A task that holds a quarter of the smallest disk waits for 45 s.
The wait grows with the inverse square of that share: five minutes for a tenth, eight hours for a hundredth, and a month for a gigabyte on a terabyte. A file that the disk could never hold does not wait.
A block that has been refused for lack of room is reported so, whatever became of its other tries.

**Test.** The stories [of uploads](../../crates/testing/sim/src/stories/uploads.rs) and `a_large_upload_waits_for_a_disk_that_fills_on_the_way_but_not_for_ever`, `full_disks::a_store_says_how_large_its_disk_is_above_the_reserve`,
and the driver's `a_block_that_finds_no_room_is_told_so_though_an_earlier_try_went_unanswered`.

**Cost.** A field in a store's status. A task that takes the last of a nearly full disk keeps it full for as long as it waits, as a finished file would. Cancelling its job ends that.
A task whose file can never fit now fails sooner, after 73 s in one run. `test_an_output_that_no_disk_could_hold_fails_its_task` allows 180, and had come close to that.

**Open.** A task that holds much of a disk still runs again if that stays full, as the script now shows. A function that writes files without end looks just the same, and must not stop the cluster for good.
Nor may ten tasks that fill a disk between them, and leave nobody a file to delete. So some limit must stay. A worker could give a program's blocks back and send them again without running it again, but a function's bytes are gone once they are sent.

**With holders**, one full disk is passed over, and the script's program ran once. With all three disks full it still ran twice, so the script now fills all three. Room is checked before a file of over 64 MiB, but not reserved.

**Reservations** ended it. A task reserves room for all its files before the first byte, and then waits without end: the reservations together never exceed the capacity, so deleting files always lets all of them finish.
Partition 0 keeps them. Reserving on each owner would have missed the tasks that start together on different partitions, and allocating on the holders would have fixed a file's volumes in advance. Neither was built.
An upload goes ahead unreserved after 2 s of silence from partition 0. A function cannot say how much it will write, so the old limit stays for it. The story `tasks_that_fit_only_one_at_a_time_take_turns_and_run_once` tests this.
