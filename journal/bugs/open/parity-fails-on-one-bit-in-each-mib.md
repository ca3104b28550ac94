# parity-fails-on-one-bit-in-each-mib

With one replica, parity can fail to mend a checkpoint that is damaged in two neighbouring MiB. The store then does not start. Restore a backup.

**Who found it.** A model that tested the stores.

**How it showed.** [Its script](../../../checks/known/stores/parity-fails-on-one-bit-in-each-mib.py) has the steps. The bug breaks D14 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the store refuses to start: error: /checkpoints/1/0.pack is damaged: a page does not match its checksum; partition 1 has no other replica, so restore the folder from a backup

**Likely cause.** For a page that lies in two groups of parity, one window of flips is applied to the whole page. Each group needs a window of its own.

**Not fixed.** No fix was tried.
