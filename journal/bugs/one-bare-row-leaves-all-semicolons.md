# One odd row left the separators or quotes on all items of a list

**Who found it.** A model that tested the first fix, and had not written it.

**How it showed.** The rows `S1;;` and `S3` gave the item `S1;;`. One `"S1" ,` left quotes on all items, which was new with that fix.

**Cause.** `;` counted as the separator only if every line ended in it, and `sep=` was not obeyed. A space after a closing quote made the table seem wider.

**Fix.** `sep=` is obeyed. Otherwise `;` is taken if any row is padded with it and it leaves one column. The space is allowed.

**Test.** `saved_files::a_table_of_one_column_gives_its_values_and_a_wider_one_its_lines`.
