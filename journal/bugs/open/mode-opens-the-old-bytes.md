# mode-opens-the-old-bytes

If you rewrite a private file on a mount and widen its mode before you close it, other machines can read the old bytes meanwhile. Close it first.

**Who found it.** A model that tested the mount's fixes, and had not written them.

**How it showed.** [Its script](../../../checks/known/mount/mode-opens-the-old-bytes.py) has the steps. The bug breaks U29 of [the promises](../../../checks/PROMISES.md). One run ended with:

    the other machine sees ('0o644', b'secret')

**Likely cause.** The mode is saved at once, and the bytes at the close. It came with the mount's fixes.

**Not fixed.** No fix was tried.
