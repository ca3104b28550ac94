# A list kept its semicolons

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** A `.csv` list with emptied cells gave the items `S1;;` and `;;`.

**Cause.** Only the comma was known.

**Fix.** A table whose every row ends in a semicolon is parsed with that separator. Rows of separators alone are blank.

**Test.** `saved_files::a_table_of_one_column_gives_its_values_and_a_wider_one_its_lines`.

**Cost.** None.
