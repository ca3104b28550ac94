# Removing the copies let a late export publish

**Found by** a model that read the code.

**How it showed.** An export was held just before its rename. `fs rm -r /.outside` ran, and a later job exported the same file. The held rename then replaced that.

**Cause.** The removal took the ticket by which the later export would have revoked the draft.

**Fix.** That command leaves `/.outside/tickets` while it holds any, and says so. To delete the tickets by name, from Python or on a mount still removes them.

**Test.** `test_a_ticket_outlasts_the_removal_of_all_copies` in `test_tickets.py`.

**Cost.** That one removal is no longer a single transaction.
