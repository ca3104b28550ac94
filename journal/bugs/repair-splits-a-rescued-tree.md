# A repair took moved directories out of a tree that it rescued

**How it showed.** In a kernel scenario, `/old` lost its name. `/old/results/final` had been moved there before the lost time. It became a `/lost+found-*` of its own, and its place and name were gone.

**Cause.** One phase rescued both nameless directories and moved ones, which may be part of a cycle. So it did not wait for the walk from the nameless ones.

**Fix.** Moved directories are rescued in a further phase, if they are still not reached. Several moved directories in or below one true cycle can still get a name each. They keep all their files.

**Test.** `a_rescued_directory_keeps_the_directories_that_were_once_moved_into_it` in the kernel scenarios' `two_names.rs`.

**Cost.** A repair has ten steps instead of nine, and scans the directories once more.
