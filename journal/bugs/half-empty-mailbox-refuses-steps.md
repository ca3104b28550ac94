# A mailbox that had been full refused steps until it was half empty

**Found by** a model that tested the core at `97928c34`.

**How it showed.** A full mailbox's receiver had consumed 40%. Clients could send again, but steps and functions could not. A client that kept it over half full shut them out for good.

**Cause.** Clients were let in below the limit, and other partitions were told only below half of it.

**Fix.** From format 15 on, both go by the limit.

**Test.** `a_step_may_send_to_a_mailbox_as_soon_as_a_client_may`.
