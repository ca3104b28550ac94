# Edges that the fixes of format 12 leave open

Independent checks found these cases after the fixes. None has a fix or a script yet.

| case | what happens | a possible fix |
| --- | --- | --- |
| A mount runs in its own PID namespace | The mount sees every caller as process 0, and so knows no task. A shell task ignored a refused save, and was done with an empty file | Refuse such writers, or refuse to mount there |
| The source of `fs put` is written through a shared map | Such writes need not change the size or the time. Six runs of six saved a mixture, and exited with 0 | Read the source again, and compare |
| A file is added to a stale output folder while `--reuse` replaces that folder | By reading: the worker checks the folder before the commit, so a file that arrives in between is deleted | Watch the folder in the commit |
| A worker is killed and started again at once | New tasks shared a GPU with the dying programs for 44 and 165 ms | Have each keeper hold a lock on its GPUs |
