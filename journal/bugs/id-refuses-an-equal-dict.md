# An equal call was refused if a dict had another order

**Who found it.** A model that tested tasks' results and had not written the code.

**How it showed.** A script made a dict from a set, and passed it to a call with an id. Its second run was "a different task", and the job failed.

**Cause.** The digest sorted sets, and not dicts.

**Fix.** The entries of a `dict` or `defaultdict` count in no order, as for `==`. That covers a `Counter` and an object's attributes too. An `OrderedDict`, and other subclasses that pickle their own entries, keep their order.

**Test.** `test_the_order_of_a_dict_does_not_matter` and its two neighbours in `python/tests/test_ids.py`.

**Cost.** Two calls under one id that differ only in a dict's order share a result, even if the function depends on that order.
