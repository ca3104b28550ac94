# One value left all of a list quoted

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** A value had a quote before a semicolon, as GTF attributes do. All items then kept their quotes.

**Cause.** The raw line was searched for `";`.

**Fix.** A quoted line is one value if it begins with that value, quoted anew.

**Test.** `saved_files::a_table_of_one_column_gives_its_values_and_a_wider_one_its_lines`.

**Cost.** None.
