# `fs cp --recursive` replaced files that it had yet to copy

**How it showed.** With `/a/x` and `/a/s/x`, `fs cp -r /a /a/s` exited with 0. Both `/a/s/x` and `/a/s/s/x` then had the bytes of `/a/x`, and those of `/a/s/x` were gone. `fs cp -r /a/s /a` did likewise.

**Cause.** The tree is listed first, but each file is copied by its name, as it is at that moment.

**Fix.** A copy that would replace one of its own sources is refused before it changes anything.

**Test.** `copying::a_recursive_copy_replaces_none_of_its_own_sources`.
