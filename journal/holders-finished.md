# Finishing the holders

[Holders](holders.md) first landed with some risks that reading had found, and some missed targets. This page has what became of them.

## Risks

| risk | chosen | instead of | why |
| --- | --- | --- | --- |
| A writer invents a volume's name, and the holder keeps that file for ever | The holder deletes a file that it made in this run, if the owner has never known the name. Any other unknown file goes after a day | a ticket that the owner signs; asking the owner at the first `Put` | A ticket needs a key that writers cannot read from SQL. Asking adds a round trip to each new volume. The day lets an operator undo a mistaken restore |
| One stolen credential registers holders in all zones, and gets every copy | A credential is one live holder, and 64 in all | admission by an operator; counting a credential as a host | All 2,000 machines had shared one file, so none could be revoked alone. Counting it as a host protects nobody who shares a file |
| A reader is cut from all of a volume's holders | The owner's leader fetches the block, checked, over its own connection | a tunnel, as to stores | A holder says its own address. A tunnel would carry a client's raw bytes to any address that a holder's credential names |
| New holders stay empty | A copy moves if another holder has a fifth more of its disk free; two moves at a time for each owner | evening out the counts of volumes | Most of a night's volumes die within minutes, so moving them gains nothing. The successor is the one that a repair would choose, so the sets of holders stay few |

These were reasoned, and no rival was built. [Reserving room](bugs/full-disk-reruns-large-upload.md) and [zones](owners.md#what-was-wrong-at-first) are on other pages.
The fix for zones first counted a store's host by its address in the owner's map, which a new cluster's owners lack. Every local cluster with holders then called itself degraded. The kernel's tests had all passed.

## Speed

FIGURES
