# An earlier run's results were of another class

**Found by** a model that tested `97928c34`.

**How it showed.** A script was killed and resumed. The first run's enum members equalled none of its own, so it counted 4 failures of 10.

**Cause.** A class was known only by an id that is random in each process.

**Fix.** The id of a script's class now holds the run and the class's name. Another run's class is found by that name, as pickle would find it. Results that `e2210dd9` has stored bear no name, and still give a second class.

**Test.** `test_an_earlier_runs_results_are_of_the_scripts_classes`, which fails without the fix, and `test_a_class_that_is_defined_twice_is_two_classes`.
