# Tree put gives up on a slow link

**Found by** a model that tested `97928c34` and found it in `e2210dd9` too.

**How it showed.** `fs put --recursive` of small files over a healthy 1 Mbit/s link exits with 3: "the call is waiting for another partition". Also with the default timeout, for 7.5 MB. `e2210dd9` too.

**Cause,** as read at that commit. Not traced. It seems that the wait for a parked call's answer gets no credit for a moving link, and queues behind the other uploads.

**Not fixed.** No attempt has been made yet. [The script](../../../checks/known/links/tree-put-gives-up-on-a-slow-link.py) shows it.
