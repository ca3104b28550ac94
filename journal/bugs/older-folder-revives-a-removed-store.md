# A removed store started from an older copy of its folder

**How it showed.** The script of the known issue `retired-stores-revive`, as it was. Three stores were replaced and removed, their data folders were taken back to older copies, and they were started while their successors were down.
A client with the old access file wrote a file, which the cluster never had.

**Cause.** A store's only record of its removal was in its data folder.

**Fix.** A store that hears of its removal also leaves `FOLDER.removed` beside that folder, with the cluster and its own number. While that is there, it starts from no older or empty folder in that place, and exits with 2.
Joining anew deletes the mark. A restore of the whole cluster looks just the same to it, so there the operator deletes the mark, as the error says.

**Test.** `an_older_folder_in_their_place_starts_only_once_the_mark_of_the_removal_is_deleted` in the cluster tests' `retired.rs`, and the known issue's script with `FOLDERS=1`.
The trials and checks that boot removed stores now take the mark back with the folder, so they still test the other defences.

**Cost.** Restoring a backup from before a removal takes one more step.

**Still open**, as the known issue `retired-stores-revive`. The script now deletes the marks, as an older image of the whole disk does, and the write is lost as before. Nor has a store a mark if it never heard of its removal,
if an earlier release removed it, or if its copy is started in another place.

No rule can close that. Take two runs. In the first, three stores are imaged, lose their power, and boot from the images. In the second they are replaced after the imaging, and then boot from the images, out of reach of every other store.
A client has had the same access file throughout, and was not running. In both runs the three and the client hold the same bytes and hear the same messages, so they do the same. In the first they must serve, or no cluster would outlast a power cut.
Only somebody who has seen the move can tell the runs apart: [the cluster, a store that the old map names, the client's list](../retired-stores.md), and now the store's own machine.
