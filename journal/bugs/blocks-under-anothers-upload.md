# Any writer could put its own blocks into another's large file or value

**How it showed.** By reading, and then by two tests. Upload ids are given out in order, and a bulk partition takes a block under any id.

- One submitter deleted another's file, and put a block under its id. A reader that had the file open got that block for the file's own. A large Python result could be changed in the same way once its job was removed, and its cipher has no tag.
- A block under an id that was yet to be given out was found abandoned. If that answer crossed with the true upload, it freed blocks that had been acknowledged. The file was linked without them, and anybody could fill the gaps.

**Cause.** A block never changes while it has a row, but nothing kept a row from being freed and made again.

**Fix.** A bulk partition notes when it last got a block of an upload that it does not know to be linked. A reader says when its file was linked, and is shown nothing while that note is not older.
The answer that an upload is abandoned says when the question was asked, and counts only if no block has come since.

**Test.** `roles::owners::a_reader_of_a_deleted_file_gets_no_block_that_another_has_put_in_its_place`, and the kernel's `uploads::a_block_under_an_id_that_is_yet_to_come_takes_none_of_that_uploads_blocks_with_it`.

**Cost.** Two partition messages have one more field in format 10, and so has `LocateBlocks`. If a work partition goes down before the news of a link has left it, that file's readers wait for it after up to 10 s.

**Limits.** A writer can still make another's upload fail, by linking it or by putting a block first. It gains no bytes by that: files are open to all, and values are encrypted. It could as well delete the file, or cancel the job.
If it knows a file's bytes beforehand, it can put others of the same checksum first, as it could replace the file afterwards. It cannot know a value's.
