# A link hid whose output a file was

**Found by** a model that tested outside data, as `link-gives-a-reader-a-later-jobs-bytes` and `link-hides-a-leftover-from-reuse`.

**How it showed.** `latest` led to `run7`. A job wrote and later read `latest/x`, and got the bytes of a later job that had replaced `run7/x`. Under `--reuse`, a merge of `latest/` took in a dropped task's old output.

**Cause.** A reader looked only at the copies under the URL as it was spelled.

**Fix.** It also looks at the copy of each file's real URL, and the usual rules apply to that. `--given` takes either name. Nor may a program that reuses replace its input by the real URL.
A later job that writes through a link claims the real URL only with its export's commit. So a reader whose object has changed also fails while that URL has a ticket.

**Test.** `test_a_reader_behind_a_link_fails_on_a_later_jobs_bytes` and `test_a_link_hides_no_leftover_from_reuse` in `test_claims.py`, and `test_a_reader_fails_between_a_later_rename_behind_a_link_and_its_commit` in `test_tickets.py`.

**Cost.** One lookup for each folder behind a link, and one for each of its files if a job has written there.
