# `clear` of a mapping made from a URL hid its errors

**How it showed.** `fsspec-mapper-hides-errors`: with a credential that may not write, `fsspec.get_mapper(url).clear()` returned, and the keys stayed.

**Cause.** fsspec makes that mapping without asking the file system, and its `clear` catches every exception. Our own mapping also became a plain one when it was pickled.

**Fix.** Nothing that a file system does can get through that `except`. So importing ours wraps `FSMap.__init__`, and a plain mapping on our file system becomes our own. Those on others are left as they are.

**Test.** `python/tests/test_files_together.py`: `a_mapping_that_is_made_from_a_url_passes_an_outage_on`, and `a_mapping_stays_ours_when_it_is_pickled`.

**Cost.** The package patches one method of fsspec's.
