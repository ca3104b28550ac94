# `where random() < 0.5` sampled other rows

**How it showed.** By hand: `select job, count(*) … group by job having random() < 0.5` gave every job, with about half its count. Over a window the counts were wrong too, and over a join whole rows of one side were left out.

**Cause.** DataFusion moves a condition as far down as its columns allow, also one that draws.

**Fix.** Such conditions are applied last, above a limit that nothing crosses. Over a plain table they still run in the stores. `random()` in `ON` is refused with `0A000`.

**Test.** Four queries in `needed.sql`, each of which gives another answer by chance less than once in 10^14 runs, and one in `clauses_that_would_have_another_meaning_are_refused`.

**Cost.** A sample of a join or a subquery is drawn after all its rows have been found.
