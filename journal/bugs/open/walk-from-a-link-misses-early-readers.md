# walk-from-a-link-misses-early-readers

The descendants of a URL that goes through a symbolic link lack the tasks that read their own job's output there before its export.

**Who found it.** A model that tested [the fix that causes it](../repointed-link-gives-later-bytes.md). Before that fix, such tasks read the old bytes, which was worse.

**How it showed.** [Its script](../../../checks/known/assorted/walk-from-a-link-misses-early-readers.py) has the steps. A walk from the real URL is right, and so is the view `lineage`.

**Cause.** The reader's row has the version of the cluster's copy, and a walk seeks copies only at its own URL's place, or through its exports.

**Not fixed.** Our one attempt restored the row under the link's URL, but no index leads to it. Recording the old object's version too would join the reader to bytes that it never saw.
