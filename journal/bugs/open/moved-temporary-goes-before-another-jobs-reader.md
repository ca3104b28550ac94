# moved-temporary-goes-before-another-jobs-reader

A temporary output whose directory has moved is deleted though another running job declares its new path as an input. That job fails. Do not declare shared outputs temporary.

**Who found it.** A model that tested the core and had not written it.

**How it showed.** [Its script](../../../checks/known/clients/moved-temporary-goes-before-another-jobs-reader.py) has the steps. The bug breaks J40 of [the promises](../../../checks/PROMISES.md). 28 of 28 readers failed.

**Likely cause.** The ticket knows only the path at which the output was written, and asks other jobs about that.

**Not fixed.** One fix was written but not run: keep a moved output while any other job has any read pending. On a busy cluster, no moved output would then ever be deleted. Left to try: have the job's own moves update its tickets' paths.
