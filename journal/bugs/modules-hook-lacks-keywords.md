# A module's registry had a script's class wrongly

**Who found it.** A model that tested `58d79661`. The lead `registries-miss-a-scripts-classes` had the same cause.

**How it showed.** In a task, a module's `__init_subclass__` or metaclass filed a script's class under a default name, or with its base's method. A registry that `__set_name__`, an enum's constructor or YAML's tags feed lacked the class, and a list had the classes in the order of their loading.

**Cause.** Python keeps no record of a definition's keywords, and a class's methods can be loaded only once the class exists.

**Fix.** A class brings its entries in the tables that its module's hooks name, and these replace what the hook has filed wrongly. If they cannot, the call fails, and names the table. A metaclass that has only an `__init__`, as YAML's, gets the class's data. [Copying classes](../copying-classes.md#registries) has the options and the limits.

**Test.** The cases `hook_of_a_module_that_reads_keywords_and_methods`, `registries_that_no_hook_feeds` and `tags_of_yaml` of `python/tests/test_scripts.py`, and its `test_a_task_fails_rather_than_give_what_a_pool_does_not`.

**Cost.** Such a class carries four bytes twice for each entry of those tables, and each task goes through them. With three such classes, a task took 1.9 ms of CPU for 0.7, on a loaded machine and a debug build against a release build.
