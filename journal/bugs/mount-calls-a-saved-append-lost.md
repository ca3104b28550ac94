# The mount called an append lost that had been saved

**Who found it.** The model that mended the mount, as it tried the lead `mount-drops-an-append-in-doubt`.

**How it showed.** A `close` got `EIO` in an outage. Its save landed, and another machine edited the file before the mount could look. The mount logged that the line was lost, and where it had kept it. Whoever added it by hand would have doubled it.

**Cause.** An edit ends the run of signatures by which a mount knows its saves. So the mount cannot tell, and rightly does not append again. But its message claimed to know.

**Fix.** The message says that an unanswered save may have taken effect. No confirmed write is lost here: the `close` had failed, and the bytes are kept.

**Test.** `mount::appending::an_append_that_may_lie_under_an_edit_is_not_simply_called_lost`.
