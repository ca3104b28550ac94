//! The file service's views. `namespace` finds the paths, `contents` shows what is at them, and `parked` shows who
//! waits for them.

pub mod contents;
pub mod locks;
pub mod namespace;
pub mod parked;
mod paths;
