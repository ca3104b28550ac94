//! What the mount remembers. The [volume](crate::volume) holds it all, and nothing here knows of the volume.

pub mod accounts;
pub mod backlog;
pub mod cache;
pub mod directory;
pub mod draft;
pub mod entries;
pub mod entry_status;
pub mod file;
pub mod lease;
pub mod locks;
pub mod long_writes;
pub mod open_directories;
pub mod openers;
pub mod pages;
pub mod patches;
pub mod readers;
pub mod refusals;
pub mod reopeners;
pub mod signatures;
pub mod status;
pub mod unsaved;
pub mod walks;
