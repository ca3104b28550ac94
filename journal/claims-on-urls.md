# Whose output a URL is

## The problem

Models that tested `e2210dd9` found 8 losses and 14 wrong answers in outside data, most without a fault. URLs had their own weaker rules. A worker compared jobs before it saved its outputs, and the commit then deleted all that lay at the URL.
So receipts vanished, and with them the order of jobs. An export published whatever it found, and a reader guessed from two job numbers whether a copy was its own.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| A folder's copy belongs to the last job, and any earlier job fails | It is the rule of cluster folders. But two commands that export different names to `results/` are plain use, and one would fail |
| The worker refuses a later job's copy to every task with a lineage | It was in use for a while. It also failed tasks whose job had never written there, and it left the race before the commit |
| A private copy for each job | Exact, but readers need it after the export, so removing a job must clear it, and `--reuse` still needs shared receipts |
| Each copy keeps the first and the last job that it has displaced | A job between the two cannot tell whether it ever wrote there. That was the cause of [a hidden listing](bugs/input-folder-hides-objects-after-a-reuse.md) |
| **Each copy lists the jobs that have made or reused it, and whether their bytes were replaced** | Chosen |

## The rule

`Claims` in `os/protocol/src/claims.rs` is that list, and only `os/files/src/transaction/plan/claims.rs` changes it, in a commit of format 15.

- A write replaces an earlier job's copy, and is refused by a later job's. No watch is involved, so programs that share a folder never run twice for that.
- A folder is never replaced. It lists each job that had it as an output.
- `Node::standing` says whether a copy is a job's own, lost or foreign. Exports and readers both go by it. A later job that writes the same bytes takes nothing away.
- A file and a folder that take each other's place are the one case in which a worker deletes. The new node then records the latest job that it has displaced, for all below it.

A reader needs no check at its commit. It pins the object's version, and if that is not its receipt's, it looks at the receipt again. Another job commits before it exports, so an unchanged receipt shows that no job has changed the object.

The lists are bounded, at 32 jobs for a file and 256 for a folder. An older job cannot tell, and fails. An export asks only the files, so any number of jobs may share a folder.

Before format 15, a worker still deletes each output whole, and records the displaced job. That gives the first option's rule until `tablestack upgrade`.

## What it costs

None of this was timed.

- An earlier job's export now fails if a later job has committed other bytes for one of its objects. It used to publish those and succeed.
- If a folder's copy exists, a program looks up each of its files before it saves them. An export and a reader look up each subfolder again after the listing.
- A reader looks up the folders above a URL that is not its job's own.
- A folder's copy keeps a receipt for every object that was ever exported there, until somebody removes them.
- With `--reuse`, an object that another job has exported may need `--given`, as a cluster file does.

## What was not done

The simulator still runs no programs. `url_copies.rs` among the scenarios runs the commit's rule against a model, and `crates/outside/tests/test_overlaps.py` runs seeded jobs on real processes, on cluster paths and on URLs.
