# One flipped bit in a list deleted the intact files that it named

**Found by** a model that tested the stores and had not written it.

**How it showed.** With one replica, a bit flipped in a `*.places` list. The store started, and punched out the bytes of 1,198 of 3,000 files.

**Cause.** A damaged list was dropped, so nothing claimed its pieces of the shared blobs, and whatever is unclaimed is freed. A missing list or log did the same.

**Fix.** A sole replica refuses to start. What no list claims at a start is kept until every replica of the store has read all the blobs that its rows name.

**Test.** `a_damaged_or_missing_list_of_pieces_costs_no_bytes`.

**Cost, and what is left.** A store with a lost small file keeps that unclaimed room until the file is deleted.
