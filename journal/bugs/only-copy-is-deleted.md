# A missing manifest had the only copy deleted

**How it showed.** `only-copy-is-deleted`: a lone store started once without a checkpoint's manifest, and deleted the packs. Putting the manifest back
no longer helped.

**Cause.** No manifest passed for no checkpoint, so all packs were unused. An old manifest did the same to the newer packs.

**Fix.** A log that begins after its checkpoint is damage, and that is checked before the checkpoint is opened. An only copy then refuses to start,
and any other is set aside. Without a manifest, opening deletes no pack.

**Test.** `an_only_copy_without_its_manifest_is_left_as_it_is` in `histories.rs`; `packs_without_a_manifest_are_kept_until_the_next_checkpoint`, since a
first version numbered new packs over the kept ones, and so stopped a store that had been killed in its first checkpoint.

**Cost.** A start reads each manifest twice.
