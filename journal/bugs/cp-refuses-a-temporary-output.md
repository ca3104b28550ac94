# `fs cp` refused a temporary output

**Found by** a model that tested `e2210dd9`.

**How it showed.** It advised to work on a copy.

**Cause.** The copy checked its source like a file that is to be changed.

**Fix.** From format 15 it does not. The copy is a new node, without the mark.

**Test.** `mount::tasks::a_temporary_output_cannot_be_opened_for_writing_until_it_is_moved`. It fails with the binary of `e2210dd9`.
