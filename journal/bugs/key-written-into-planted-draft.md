# A key was written into a colleague's file

**How it showed.** `key-written-into-planted-draft`: in a shared folder a colleague made an empty `authority.toml.draft`, and then
owned the authority's key.

**Cause.** A private file's draft was opened without `O_EXCL`, so it kept its owner and mode, and a link was followed.

**Fix.** The draft is always a file that has just been made. One that is in the way is unlinked first.

**Test.** `local_files::a_key_is_never_written_into_a_file_that_was_there`.

**Cost.** None.
