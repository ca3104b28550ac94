# A late export replaced a later job's object that had the old bytes again

**How it showed.** A proxy held back an export's last request. Another attempt or another job exported, and a later job then wrote the bytes from before. The held request succeeded, over that job's object.
It was thought to need a lost lease. Two later jobs are enough.

**Cause.** The request's only condition was the ETag, which is a hash of the bytes.

| option | verdict |
| --- | --- |
| A condition on the version's id, its time or its metadata | A write to S3 takes only `If-Match` and `If-None-Match: *` |
| Vary the number of parts, which the ETag ends in | This was the earlier way, and is deleted. An object of under 5 MiB has just two ETags |
| List the key's unfinished uploads, and abort them | `object_store` cannot list them, it needs another permission, and it would hit other programs' uploads |
| **Note the upload's id in the cluster, and have the next export abort it** | Chosen. An aborted upload is never completed |

**Fix.** See `kinds/tickets.rs`. An export that replaces an object uses a multipart upload however small it is. One that fills a free name can replace nothing, and stays a single request.
On a disk the ticket is the draft's name. A file's version never returns, but NFS does not share the folder's lock between machines, so a pause between the look and the rename had the same effect there.

**Test.** `test_tickets.py`, against MinIO and a local disk. Neither AWS nor NFS was at hand.

**Cost.** One lookup for each exported file. With a ticket, two small transactions, and for a small object two more requests. Its ETag is then not its MD5. None of this was timed.

**Limits.** Whoever removes `/.outside` removes the tickets.
