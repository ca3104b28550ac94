# half-submitted-job-is-told-unavailable

If Python's `submit_file` meets an outage in mid-file, it raises `Unavailable`, though the saved tasks run. Submit the file again under the same name.

**Who found it.** A model that tested the core.

**How it showed.** [Its script](../../../checks/known/stores/half-submitted-job-is-told-unavailable.py) has the steps. The bug breaks M4 of [the promises](../../../checks/PROMISES.md). One run ended with:

    submit_file raised Unavailable('partition 0 is unavailable (127.155.22.3:7100: Connection refused (os error 111)); see `tablestack status`'); its tasks have written 256 files

**Likely cause.** Only the command line adds that the job is partly saved. The client should return `Halfway` once the job is open.

**Not fixed.** No fix was tried.
