# A file was acknowledged with all its copies on one machine

**Found by** a model that tested the holders and had not written it.

**How it showed.** A writer with a slow link shunned every remote holder. `fs put` exited with 0 with about 90 of 100 blocks on its own machine's store and holder.

**Cause.** The writer measured remote holders against local ones, and the owner counted holders, not hosts.

**Fix.** From format 13 the owner takes shunned holders back while a volume would be on one host. A first version did so for zones too, and writers then waited over 3 s for a paused store in seeds 40 and 118 of `--bytes --moves`. With three hosts or more it opens no volume on one. The writer waits for a second host that is moving.

**Test.** `a_writers_wishes_never_put_all_copies_on_one_machine`.

**Cost, and what is left.** Such a writer goes at its link's speed. Large writes wait while only one host of three or more is up.
