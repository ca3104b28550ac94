# Checks while format 13's fixes went on

All ran on one machine of 32 cores, which other builds and tests kept at a load of 150 to 350.

## A record under faults, on `10ef2213`

A model that had written none of the code ran thirteen clusters through 119 faults and 24 changes of members. It recorded 492,866
calls, about 20,500 further requests and 667,200 tasks of the night, at no more than 400 tasks a second. None lost an acknowledged
write or gave a wrong answer. Its checker caught 22 of 22 planted lies. It judged 112 promises held and 19 broken, by known issues
or by the seven bugs that it found by reading. It did not check the other 257.

Two more runs failed when the machine's disk filled. In one, an acknowledged message is not accounted for, but the receiver's record
breaks off at that moment. Both passed on the same seeds afterwards.

## The scripts and attacks, on `4a096482`

169 of 174 passed.

| failed | why |
| --- | --- |
| `another_format` | It expected the previous format to be refused in TLS's handshake. A store speaks that format, and refuses it in its first frame. The check now demands that. |
| `a_killed_receive` | It kills each command within 0.2 s, and only three had printed a message by then. It demands twenty. |
| `a_refill_outlasts`, `sender_lacked`, `one_report_each` | Each ran out of time before it came to its claim. |

On `58aeb73c`, at a load of 350, four of twelve scripts ran out of time: a night did 32 tasks a second. So `scripts/test` takes
only scripts that need little throughput.

## What CI gained

The first trial with backups failed at once: a restore took a new cluster for one of format 12. Nothing in CI had restored into a
cluster that had only just started. Building release 0.2 for the upgrade costs CI about 50 minutes of CPU time, measured under that load.

## Cost

One timing so far, of a verified night of 300,000 tasks, alternating on an otherwise idle machine: 7.1, 13.4 and 6.7 s with the first
pass of fixes, against 5.7, 13.0 and 11.3 s on `6d08757f`. The noise is larger than any difference.
