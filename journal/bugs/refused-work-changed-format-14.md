# Work that followed `e2210dd9` had changed format 14

**Found by** a model that read the difference, once `e2210dd9` counted as released.

**How it would have shown.** The fixture had been recorded anew, so no test failed. An export that `e2210dd9` had stored no longer decoded, nor did the balancer's row. A refusal had lost a variant, which moved the later ones. Old and new replicas would also have run one log differently, in wants, leaderships, history, byte ceilings and rescued directories.

**Fix.** The fixture is that of `e2210dd9` again, and its checksum is pinned. All those changes wait for format 15. The real folders of format 14 were recorded again with a build of `e2210dd9`, and have an export that is under way.

**Tests.** `every_format_is_opened_and_replayed`, the tests of `format14`, and the rolling upgrade from `e2210dd9`.
