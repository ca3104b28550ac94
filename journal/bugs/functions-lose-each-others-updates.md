# Functions lost each other's updates

**Who found it.** A model that tested format 12's release, and had not written it.

**How it showed.** Twelve functions added a row to a file, and four rows remained.

**Cause.** No commit checked what a function had opened by URL.

**Fix.** The commit expects what each path named, or that it named nothing. [Listings](functions-do-not-see-each-others-names.md) are validated too.

**Test.** `test_validation.py::test_an_update_is_not_lost`.

**Cost.** Functions that lose a race run again. It needs format 13.
