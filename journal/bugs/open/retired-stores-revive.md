# retired-stores-revive

Stores that you have removed may not know it, for example if they boot from old disk images. While the current stores are unreachable, a client with an outdated access file can write to the removed ones, and those writes are lost. So can the first store of a grown cluster, from a disk image older than `replicas set`. Erase such disks and images, and keep access files current.

**Who found it.** A model that tested removed stores.

**How it showed.** [Its script](../../../checks/known/retired-stores-revive) has the steps. The bug breaks B1, B2, B3, B12, N2, N3, N9 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fs put exits 0, and the cluster then gives: error: /file: no such file or directory

**Likely cause.** Among themselves, the removed stores are a cluster that has had a power cut, and nothing on their disks says otherwise.

**Not fixed.** [Greetings and a search of several maps](../retired-stores.md), and then [a mark beside the folder](../older-folder-revives-a-removed-store.md), have narrowed it. [No rule can close it whole](../../retired-stores.md).
