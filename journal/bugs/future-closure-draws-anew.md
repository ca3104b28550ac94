# A closure in a result drew other numbers in each run

**Found by** a model that read the code.

**How it showed.** A task returned a closure over a seeded generator. The tasks that took it drew other numbers in each run of the script.

**Cause.** A taker's stream followed from its id, which has its executor's random token.

**Fix.** The token is left out if the maker's id has it too. Otherwise it stays, since the calls of two executors have the same numbers, and must not share a stream.

**Test.** `test_a_seeded_closure_in_a_result_gives_its_takers_the_same_numbers_in_each_run`.
