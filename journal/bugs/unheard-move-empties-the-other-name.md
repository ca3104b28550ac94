# Deleting one of two names emptied the other, if the directory's maker had not heard of the move

**How it showed.** By reading, as the limits of [an earlier fix](deleting-one-name-empties-the-other.md), and then in three scenarios. After an unsafe recovery a directory had two names, and deleting one took the files under the other.
Its move had been made in format 9. Or the stream from its mover to its maker had stood still until the deletion. Or it had been moved under a watch, and its mover had lost that too.

**Cause.** The maker spared a directory only if it knew of the move.

**Fix.** It needs to know of none. When it hears that an unsafe recovery has lost what others had acted on, it notes its latest inode, and purges no directory up to that one. While that is in doubt, their purges are put off.
Each partition passes both kinds of news on ahead of all else, so no deletion by a name that has come back can overtake them. A cluster that has had such a loss before notes its inodes at the upgrade.

Mending the three ways one by one would have taken a wait for every partition's news, a second mark in each node, and still this rule for format 9.

**Test.** `a_move_from_before_an_upgrade_costs_no_file`, `a_deletion_that_overtakes_the_news_of_the_move_costs_no_file` and `a_move_under_a_watch_that_its_mover_has_lost_costs_no_file` among the kernel's scenarios.

**Cost.** Format 11 has four variables more. After such a recovery, deleting an older directory as a whole gives back none of its memory, though most have only one name. Its bytes were [kept for good](forcing-keeps-disk-for-good.md) already.
Deleting its files one by one still frees their rows.
