# `rm` in a moved directory deleted another directory's files

**How it showed.** `mount-rm-in-moved-directory-deletes-other-files.py`: a shell stood in a directory that another machine moved
and made anew. `rm *.tmp` deleted the new directory's file.

**Cause.** A directory was only its path.

**Fix.** It keeps its inode. Each lookup, listing and change checks that inode in its own transaction, and gives `ESTALE` if the
path leads elsewhere. Linux no longer remembers a directory's name for a second: it would then give that `ESTALE` to a `mkdir` or
`mknod` with a whole path too, since it does not walk their paths again.

**Test.** `mount::sharing::a_working_directory_never_stands_for_another_that_has_taken_its_path`.

**Cost.** Speed: a call by name takes a round trip for each part of its path, where it mostly took one in all.
