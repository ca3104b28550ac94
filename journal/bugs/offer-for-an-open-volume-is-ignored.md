# An offer for an open volume was ignored

**Who found it.** The model that tried the lead `restored-read-fails-as-damaged`.

**How it showed.** A store's folder went back to a copy in which a volume was open and had yet to move. In 2 of 4 runs, the file still failed as damaged when `status` had exited with 0.

**Cause.** The owner took offers only for closed volumes. So the former holder found no peer when the volume closed, and reported the block as lost.

**Fix.** From format 13 on, an open volume that lacks a copy takes offers too. A read before the offer can still fail, which stays [a known issue](restored-read-fails-as-damaged.md).

**Test.** The kernel's `an_offer_for_an_open_volume_is_a_source_as_soon_as_that_closes`.
