# upgrade-overlooks-an-idle-mount

`upgrade` does not find an idle mount of 0.2, which then fails with `EIO` and leaves its open files' bytes in `--scratch`. Restart every mount first.

**Who found it.** A model that tested the operator's tools.

**How it showed.** [Its script](../../../checks/known/operations/upgrade-overlooks-an-idle-mount.py) has the steps. The bug breaks C36 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the writer exits with 1 b"dd: closing output file '… Input/output error\n" and the cluster has b''

**Likely cause.** Stores count only open connections. A rolling restart cuts the mount's, and an idle mount does not connect again.

**Not fixed.** No later release can find such a mount. After the rolling restart, `ss` showed no socket of it in 150 looks over a minute. A mount without locks has no row either, so the stores see the same as if it had ended.
Letting it in after the raise would mean serving format 12 for ever. Its `close` fails, so nothing that was confirmed is lost.
The script needs a build of 0.2 in `TABLESTACK12`, and says that it could not run without one.
