# After two unsafe recoveries of one partition, it served a name that had been moved

**How it showed.** In a shuffle of outages and unsafe recoveries among the kernel's scenarios, 13 of 200 runs never came to rest. The root's partition lent a directory's name to its maker, which returned it, over and over.
If the directory was moved between two such loans, its maker went on finding it under the old name. It was not seen on real processes.

**Cause.** The answer to a recount did not say which recovery it answered. A partition that was recovered again took the late answer to the first for that to the second, and accepted loans which their home was about to write off.
Such a loan used to fall idle in the end. A [standing one](first-partition-down-hides-all-files.md) never does.

**Fix.** The answer has the recovery's number, and only that to the latest counts. Nor does the news of the other's own recovery count as an answer any more. A partition that still waits asks again as it answers, since the other may have lost its question.

**Test.** Among the kernel's scenarios: `no_loan_outlasts_a_second_unsafe_recovery_that_crosses_the_answer_to_the_first`, and `shuffled_losses.rs`.

**Cost.** Format 9 has one more partition message. Two partitions that are both recovered lend each other names up to a round trip later.
