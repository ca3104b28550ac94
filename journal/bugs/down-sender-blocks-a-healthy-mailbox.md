# A sender's partition that was down blocked a healthy mailbox

**Who found it.** A model that tested replication and mail.

**How it showed.** Three small messages waited before large ones, whose bodies were on a dead store. One run ended with:

    peek(3) gives the oldest messages, and receive() raises Unavailable

**Cause.** The client fetched all bodies of a page, or none.

**Fix.** If some bodies are unavailable, the delivery ends before the first body that lies on another partition than the oldest message's.

**Test.** `mailboxes::the_oldest_messages_are_received_though_the_bodies_of_later_ones_are_out_of_reach`.

**Cost, and what is left.** Such a delivery takes a second if the stores' processes have ended, and the whole timeout if they are silent. A message whose own body is out of reach still holds up the later ones, as their order demands.
