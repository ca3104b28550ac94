# Rot in an open volume was not mended

**Who found it.** A model that read the code and had not written it.

**How it showed.** By reading. A writer that saves a little now and then keeps its volume open until that has 64 MiB. Meanwhile neither the scrub nor a failed read had a rotten copy mended, and it counted as whole.

**Cause.** A holder checked blocks only against the owner's list, which an open volume lacks.

**Fix.** It checks an open volume against the blocks that it has synced itself, less those that are freed. Its report makes the volume retire and close, and it is then mended.
Rot that nobody has read yet stays unknown to `status`. Only reading can find it, and `--scrub-rest` bounds that time.

**Test.** `copies::rot_is_mended_in_a_volume_that_its_writer_keeps_open`.
