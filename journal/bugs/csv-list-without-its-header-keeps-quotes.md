# A piped list kept its quotes

**Who found it.** A model that tested the command line in a lab's plain use, and had not written it.

**How it showed.** With `--each <(tail -n +2 samples.csv)` every item had its quotes, and the counts were 0.

**Cause.** Only a name that ends in `.csv` made a list a table.

**Fix.** A list whose every line is one quoted value gives its values. A piped list that could be meant in either way is refused.

**Test.** `saved_files::a_list_gives_the_same_items`.

**Cost.** Such a piped list must be saved under a name.
