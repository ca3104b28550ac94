# from-hides-jobs-from-wait

Under `--from`, `for p in $(jobs -p); do wait $p; done` waits for nothing, so half-written parts can be saved. Use a bare `wait`.

**Who found it.** A model that tested the fixes of `--from`, and had not written them.

**How it showed.** [Its script](../../../checks/known/tasks/from-hides-jobs-from-wait.py) has the steps. The bug breaks J29, C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    fs put --from exits with 0, and saved 'head1\nhead2\n'; right is 'head1\ntail1\nhead2\ntail2\n'

**Likely cause.** `--from` puts each substitution into an inner subshell, which has no table of jobs. It came with the fixes of `--from`.

**Not fixed.** No fix was tried.
