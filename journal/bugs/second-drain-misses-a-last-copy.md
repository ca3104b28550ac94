# A second drain missed a last copy

**How it showed.** A holder was drained while it was down, and a file then rotted on all its other holders. The holder returned, `node drain` exited with 0, and erasing it lost the file.
The test of that case failed in 3 of 96 tries, and with the binary of `ddf19c2d` in 8 of 192.

**Cause.** The drain asked only the owners, which had relieved the holder, and learn of its copy only when it reports that.
The test mostly passed because `up` waits for a holder's first reviews. For 7 s after a kill, partition 0 still shows the dead process as up and checked.

| option | verdict |
| --- | --- |
| wait for the holder's first reviews | A holder that was only cut off has had them long ago. And an offer that meets the last report of a loss is dropped, and made again only later |
| a count of undecided files in the heartbeat | The last heartbeat of a dead process can be older than the file |
| **ask the holder** | chosen. The answer is later than the question, and needs no new format |

**Fix.** While any volume lacks a copy, a drain that the owners have done with asks the holder whether it is *spent*. The holder looks its files up afresh, and says yes only if each is deleted, or lacks what is wanted.
The drain then asks the owners again. It does without an answer only if partition 0 has missed the holder too. A holder of `ddf19c2d` says yes at once.

A returned piece of a stripe had a flaw of its own: its holder counted as relieved at once. Its offer now voids the reports of loss, as a found copy does.

**What is left.** A holder that is down cannot be asked, and its first drain has already allowed its erasure.

**Test.** The simulator's two stories `a_drained_holder_that_returns…`, and `copies::a_drain_does_not_take_the_word_of_a_holders_last_run…`.
