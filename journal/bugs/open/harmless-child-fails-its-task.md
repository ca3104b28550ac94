# harmless-child-fails-its-task

A harmless child's exit code, as in `cat <(grep none file)`, fails its task. Add `|| true`, or set `leftovers` to `kill`.

**Who found it.** A model that tested the sandbox's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/slurm/harmless-child-fails-its-task) has the steps. The bug breaks C42 of [the promises](../../../checks/PROMISES.md). One run ended with:

    failed: [cat <(grep nosuchword /etc/passwd)] [head -1 <(python3 -c 'for i in range(1000000): print(i)')] [(sh -c 'sleep .2; grep nosuchword /etc/passwd' &); sleep 1; true] [eval $(ssh-agent); ssh-agent -k]

**Likely cause.** The keeper counts the failure of every orphan, and cannot tell which matter. It came with the fix for failed children.

**Not fixed.** The keeper learns the same of `cat <(grep none file)` and of `cat <(zcat cut.gz)`: a child that nobody waited for has exited with 1. To pass the first would save the second's cut output as whole, so both get the error.
To count only children that outlive the program was considered, and not built. A child closes its pipe just before it exits, so that would be a race.
