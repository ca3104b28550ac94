# A link on a shared disk cut the lineage without a gap

**Who found it.** A model that tested `58d79661`.

**How it showed.** A task wrote `v1/x`, and another read `latest/x`. `fs lineage --downstream` left the second one's output out, with no warning.

**Cause.** A version is its URL as it was spelled.

**Fix.** A worker records a file that it has reached through a link under both its names, for reads and for writes. No format changes.

**Test.** `investigating::lineage_passes_through_links_on_a_shared_disk`.

**Cost.** Such a read is two rows, and that of the link may show `no writer` beside the real one. Hard links, and two prefixes that lead to one folder, are still two files.
