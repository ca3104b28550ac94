# A standard stream that was open the wrong way passed for a good one

**How it showed.** `mail receive box 1</dev/null` printed nothing, and consumed the message. `fs put --force - /f 0>x` emptied the file; `nohup` leaves a terminal's input so. Both exited with 0.

**Cause.** Rust's standard streams turn `EBADF` into success.

**Fix.** A command checks a stream's mode before it first uses it.

**Test.** `a_stream_that_is_open_the_wrong_way_is_an_error` in `local_files.rs`. A stream that is closed is `/dev/null` before any code of ours runs, and is treated as that.

**Cost.** None.
