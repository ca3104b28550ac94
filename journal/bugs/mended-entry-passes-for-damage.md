# A mended entry had its whole log set aside

**How it showed.** It was suspected from reading, and a unit test showed it.

**Cause.** A follower is sent zeros for bytes that its leader has released, and logs their checksum. If it then mends them from a third replica, the
next start found that the blobs had changed.

**Fix.** Blobs that all match the checksums of their own calls are intact. An entry of which one blob was mended and another is still zeros is still
set aside, which costs that replica a copy.

**Test.** `an_entry_that_came_with_zeros_and_was_mended_is_no_damage` in `crates/db/store`.

**Cost.** None.
