# A table's second cell passed for the item

**Who found it.** A model that tested the fixes of lists, and had not written them.

**How it showed.** In a `.csv` list with tabs, a row with an empty first cell ran its second cell as the item, and `exec --each` exited with 0.

**Cause.** Lines were trimmed before they were read as a table, and a tab is white space.

**Fix.** A `.csv` line keeps its first tab, so the row is refused for its second column, as one with commas is.

**Test.** A case in `saved_files`, which the code before the fix takes for a list of two.
