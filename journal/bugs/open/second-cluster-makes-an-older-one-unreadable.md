# Second cluster makes an older one unreadable

**Found by** a model that tested `e2210dd9`.

**How it showed.** A Python program copies files from a cluster that runs release 13 to a new one. Once it has touched the new cluster, every read of a large file from the old one is `Unavailable`, and blames sound holders. Large results fail too, and so does release 12. 2 of 2; plain use.

**Cause,** as read at that commit. `crates/db/wire/src/format.rs:36`: the agreed format is one static for the process, so `Get` goes to the old holders in format 14. Keep it for each client, or refuse the second cluster.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/operator/second-cluster-makes-an-older-one-unreadable.py) shows it.
