# In format 12, a drain ended while a volume still named the holder

**Who found it.** A model that read the code and had not written it.

**How it showed.** By reading. A volume with a lost block did not count as held. But in format 12 it drops no holder, and readers of its sound files wait until all its holders are up.

**Cause.** The count followed format 13's rule in both formats.

**Fix.** In format 12 such a volume counts as held. The drain fails, and says to delete the damaged files or to upgrade.

**Test.** The kernel's `in_format_12_a_holder_is_needed_for_as_long_as_a_volume_with_a_lost_block_names_it`.
