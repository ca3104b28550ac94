# A bad sector killed its store at every start

**How it showed.** `bad-sector-kills-store`: one page of a blob log gave an I/O error, and a small file shared it with a deleted one. The store died whenever it tried to mend that file. With such a page in a log, it never started.

**Cause.** Writing a part of a page has to read the page first. And an I/O error was never taken for damage.

**Fix.** A blob log is read around its bad pages, which give zeros, so only the values on them fail their checksums. A write that fails on such a page first writes the whole of it, unless another writer just has: the scrub and the refill may mend it at once. An I/O error on reading a log or a small file is damage. One on writing still stops the store.

**Test.** `a_bad_page_reads_as_zeros_and_a_part_of_it_can_be_written` and `a_write_succeeds_though_another_has_mended_its_bad_page_meanwhile`, on a file that behaves so. A real bad page takes root and btrfs, so the script alone tries that, and no test covers one in a log.

**Cost.** None.
