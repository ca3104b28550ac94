//! This crate has only tests. They are about `tablestack_replica`, which knows no application, and they give it the
//! operating system to run.
