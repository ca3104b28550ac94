# The dashboard's lists were cut without a word

**Who found it.** A model that used the dashboard in a browser, and had not written it.

**How it showed.** 61 kinds of failure showed as 20, and 61 running jobs as "50 running".

**Cause.** The page counted the rows that it had asked for.

**Fix.** Each query also gives the whole count, and the panel says how many it lists. Failed jobs are ordered by their end, so that a retried one comes first.

**Test.** `web::dashboard::a_list_that_is_cut_says_so_and_its_count_is_whole`.

The same report had lost sessions that count as workers for some seconds after an outage. The page shows what the view `workers` has, and that was not changed.
