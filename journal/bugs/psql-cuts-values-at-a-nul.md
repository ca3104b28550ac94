# psql cut values at a NUL

**Who found it.** A model that tested SQL, and had not written it.

**How it showed.** `sys.tasks.reads` showed only the first input of every task, and an error with a NUL lost its rest.

**Cause.** Only the view `logs` replaced NULs. `reads` was shown in its stored form, in which a NUL ends each path.

**Fix.** The one function that builds text columns replaces NULs. A list of paths is shown as JSON.

**Test.** `sql::catalogs::no_value_has_a_nul_at_which_psql_would_end_it`, and `a_nul_is_replaced_and_what_follows_it_stays` in `view/arrays.rs`.
