# One whole copy and a stripe

**Problem.** On sixteen machines the true night sent 2.9 bytes for each byte written, and filled the links at 22% of the customer's peak. Two of those bytes were the remote copies.
[Plain erasure coding](holders.md) had lost, because it makes every read remote.

**Choice.** A volume is one whole copy, on the writer's machine, and k pieces with their XOR parity on k + 1 other holders (Kim et al., "Morph", 2024). Any two holders may go.
Three copies are k = 1. The owner takes the widest k up to 4 for which it finds hosts, and zones if there are several.

## The design, by what it does not add

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What is a piece's checksum checked against? | A piece ends with four bytes, the XOR of its CRC and a tag. It then has the CRC of the tag alone, and the tag follows from the block's row | k + 1 more checksums in each block's row and offer; or a header that the holder must parse | Blocks' rows, `Put`, `Get`, the scrub and the sweep do not change: a piece is a block with a derived span. The joined block is still checked against the row. The price is a page more for each piece of a full block, 2.27 for 2.25 |
| Where does a piece lie? | At the block's own offset, in a sparse file | at the offset divided by k | That would need blocks aligned to k pages. The price is that neighbouring pieces do not share a write |
| How does a holder know its role? | Each part is a file of its own, named by four bits of the volume's lock | a role in the holding, and one file for each volume | With one file, a holder that gets a new role destroys the old one (the model's `OneFileForAllRoles`), so six holders could not turn a stripe into copies. After an unsafe recovery an offer must say what it offers, and the name does |
| What about small blocks? | Up to 64 KiB, a block has width 1 within the same volume: pieces 0 and 1 are copies, and the other holders get nothing | a second shelf of volumes for small blocks | No more volumes are opened. Padding makes pieces cost more disk than copies below about 24 KiB, and each piece costs a request and a sync |
| What does a hint name? | Only the whole copies | all six holders and the width | Files' rows shrink, and locality needs no new rule. A reader asks the owner for the pieces once the one holder misses or is slow |
| Who serves a large file? | Remote readers take two thirds of the full blocks from the pieces | always the whole copy | All whole copies of a file are on its writer's machine, which served a third before |
| What if no holder is apart from the others? | The volume gains whole copies by the old rule, and drops its pieces when it has three | waiting, or two parts in one zone | The same path covers a dead zone, a new second zone, another number of copies, and a lost block. So the rules for lost blocks exist only once |
| Are copies ever striped again? | Only by a restore | a background conversion | Nothing gains a stripe, so a piece of an unstriped volume can always be deleted |
| Who cuts a piece that is rebuilt? | The holder of the whole copy | the new holder | A dead holder then costs 2.25 times its machine's writes in traffic. It would be 6, and is 3 with copies |
| How many holders must be spare? | One | none | Otherwise the first death in a small cluster turns every volume into copies |

These were reasoned. No rival was built.

## The chance of a loss

Three holders that die before repair lose a block if they have its three copies, or its whole copy and two of its five pieces. So each set of holders has ten fatal triples, not one.
Stripes therefore use one ring where copies use two, which still spreads a holder's data over more neighbours.

| 2,000 machines in 50 zones, each writing | copies | stripes of width 4 |
| --- | --- | --- |
| fatal triples, of 1.33 billion | at most 4,000 | at most 20,000 |
| three random machines die at once | 3 in a million | 15 in a million |
| twenty do, which is 1% | 0.34% | 1.7% |
| the content that a fatal triple takes, in machines' writes | 1/2 | 1 |

The bounds are asserted by tests. A writer's second open volume avoids the holders of the first, and repairs add sets, which about doubles both columns.
**Any two losses are survived as before, but a third is five times as likely to be fatal.** Fixed groups of six would have 6,700 fatal triples, but no way was found to keep them stable while holders come and go.

## Checks

- The model `stripes` has 31,176 states and six planted bugs. It takes the life of each single file from the model `volumes`.
- The simulator's check of the disks knows pieces, and demands all of a stripe where it demands a majority of copies. Every seed with separate holders and three copies now has stripes of width 2, and `--wide-stripes` gives width 4.
- Stories strike all 15 pairs of parts under load in four ways: replaced, gone for good, a power cut, and destroyed while all others lose power. Others cover rot in each pair, stalls, a third loss, and an unsafe recovery after all parts have moved.
- `--wide-stripes` ran 150 seeds alone, and 150 each with `--moves`, `--unsafe-recovery` and `--raise`. None failed.

## Measured

`bench/wire-bytes` with 12 machines in network namespaces, 2,000 tasks of the shape `bytes`, one seed, and folders in memory. Both rows are the same debug build, and three zones force copies.
No task was placed at its inputs, so about 0.7 of each byte sent is reading.

| | sent for each byte written | on disk | busiest machine, by the mean |
| --- | --- | --- | --- |
| copies | 2.69 | 3.01 | 1.65 |
| stripes of width 4 | 2.03 | 2.30 | 1.50 |

These are single runs of the same pair, copies and then stripes, beside other builds. The times and the CPU are rough. Every run was verified.

| | seconds | sent | CPU ms a task: holders | workers |
| --- | --- | --- | --- | --- |
| the shape `bytes`, another seed | 3.2; 3.2 | 2.48; 1.85 | 4.4; 4.3 | 3.2; 3.6 |
| the same on links of 400 Mbit/s | 14.9; 10.7 | 3.28; 2.23 | 8.9; 6.7 | 6.0; 5.3 |
| those links, and one holder stopped for 0.9 s of every second | 14.3; 14.3 | 3.33; 2.37 | 9.2; 7.4 | 6.2; 5.5 |
| those links, and one holder killed after 2 s and rebuilt meanwhile | 15.2; 9.3 | 3.21; 2.06 | 8.8; 6.3 | 5.9; 5.0 |
| files of 8 to 48 MB, each read once | 3.0; 3.4 | 2.72; 2.34 | 88; 82 | 62; 71 |
| files of 66 to 200 kB, each read once | 1.6; 1.8 | 2.76; 2.17 | 0.49; 0.48 | 0.35; 0.42 |

Stripes win where the links are the limit, and a stuttering holder takes that gain away. They cost the writer 13 to 20% more CPU, probably for copying and checksumming the pieces, and save the holders little.
[Locality](locality.md#what-mended-it) has later runs of a release build.

Both sides of these runs have one more change, which was not measured alone. A holder used to copy every block that does not end on a page boundary. It now writes the whole pages from the frame, and copies only the last.

## What was wrong at first

- **Piece names beside the volume's.** Pieces were first named by the lowest bits of the lock. An old test, by which a name that differs a little is never deleted, failed. They now use the top four.
- **Leaves.** The two new fields made `Volume` and `Change` larger, which changed the size of their trees' leaves, so no checkpoint of format 12 or 13 opened. The format test caught it, and both sizes are pinned.
- **Fewer copies kept a dead one.** `replicas set --large-files 1`, seconds after the whole copy's holder had been destroyed, dropped all five good pieces. Plain copies had the same fault.
  The owner trusted a report from before the command. A copy that is older than the lowering now counts only once it has been read back, so the command reads every copy once.

## Open

- A dead holder's parts go to about six successors, so repair is not yet many to many. Rebuilding its pieces reads their whole blocks from disk.
- A file of one block is served by one holder, not three, while that holder is well. A reader leaves a holder that stands still, but not one that only moves slowly.
- While the whole copy's holder is down, or for good once that copy has moved, each first block costs a lookup at the owner, and so needs the owner to be up.
- Room is still reckoned at three copies, so a large upload is refused a little early.
- A volume that has turned into copies stays so.
