# A profile-guided build counts only in the workspace's crates

**Problem.** A spike gained up to 11% of the stores' CPU time from profile-guided optimization. But a build takes an hour of CPU time, most of it in DataFusion, and `RUSTFLAGS` would have all of that built twice.

**Choice.** `scripts/profile-guided` is its own `RUSTC_WORKSPACE_WRAPPER`, so the dependencies are built once. Their generic code is mostly compiled in our crates anyway.
It takes the build command as an argument, since a profile fits only a build with the same target and features. A profile in the repository was rejected for the same reason.

**Not shown.** The script's jobs have run on an ordinary binary, and most crates have compiled with counters. No whole build has ended, and no gain is measured.
So neither the wheel nor the kit calls the script yet. Whether zig links the counters' runtime is unknown.
