# Holders deleted the only copies after the stores' folders went back

**Found by** a model that tested the holders and had not written it.

**How it showed.** Volumes had been drained to other holders since the folders were copied. The new holders deleted them at their first review, and 6 of 6 files were lost.

**Cause.** The old rows called the former holders' copies whole, and that sufficed for `Delete`.

**Fix.** Only the change that relieves a holder says `Delete`. Any other copy is *spare*, and goes once the named holders have shown every block of it.

**Test.** `copies::a_holder_keeps_a_volume_that_has_moved_to_it_since_the_stores_folder_was_copied`. The scenarios that expected `Delete` now demand it of the feed of changes, and a spare listing otherwise.

**Cost, and what is left.** A holder that missed the change reads the volume from its peers before it deletes. Between the former holders' reports and the new one's offer, a read can fail as damaged, which the test met with one copy.
