# down-sender-blocks-a-healthy-mailbox

While a sender's partition is down, a mailbox that holds its large messages cannot be received from, even for the older messages.

**Who found it.** A model that tested replication and mail.

**How it showed.** [Its script](../../../checks/known/stores/down-sender-blocks-a-healthy-mailbox.py) has the steps. The bug breaks B14 of [the promises](../../../checks/PROMISES.md). One run ended with:

    peek(3) gives the oldest messages, and receive() raises Unavailable

**Likely cause.** The bodies stay on the sender's partition, and the client fetches all bodies of a page or none.

**Not fixed.** No fix was tried.
