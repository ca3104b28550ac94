# restored-input-looks-old

If `fs put --recursive` or `fs get --recursive` replaces a file that is older at the source than an unchanged one, the file keeps its old time, as with `rsync -a`. `make` then keeps results of the replaced bytes that the source lacks. `touch` the file.

**Who found it.** The model that fixed [the opposite bug](copy-freshens-an-unchanged-stale-result.md), whose cost this is.

**How it showed.** `like_local_tools::an_input_that_is_put_back_beside_a_newer_file_keeps_its_old_time_as_with_rsync` has the steps. 0.2 gave every copied file the present time, which is right here, and wrong for a restored, stale result.

**Cause.** Times do not tell whether the replaced file is an input, or a result of the unchanged file.

**Closed as no bug.** The copy does what it was asked, and that test shows `rsync -a` with the same result. To move both files to the present was tried, and made stale results look fresh.
