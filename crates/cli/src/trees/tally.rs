//! The progress bar of a tree's copy, and its report.

use crate::{Global, output};
use anyhow::ensure;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use std::fmt::Display;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Tally {
    /// It counts bytes, whether they are copied or only compared.
    pub(super) bar: ProgressBar,
    copied: AtomicU64,
    bytes: AtomicU64,
    unchanged: AtomicU64,
    failed: AtomicU64,
}

impl Tally {
    pub(super) fn new() -> Tally {
        let style =
            ProgressStyle::with_template("{wide_bar} {bytes} of {total_bytes}  {bytes_per_sec}  {eta} left");
        let bar = ProgressBar::no_length().with_style(style.unwrap_or_else(|_| ProgressStyle::default_bar()));
        let [copied, bytes, unchanged, failed] = Default::default();
        Tally { bar: bar.with_finish(ProgressFinish::AndClear), copied, bytes, unchanged, failed }
    }

    pub(super) fn copied(&self, size: u64) {
        self.copied.fetch_add(1, Relaxed);
        self.bytes.fetch_add(size, Relaxed);
    }

    pub(super) fn unchanged(&self) {
        self.unchanged.fetch_add(1, Relaxed);
    }

    /// The copy goes on without this file or folder, and fails at its end.
    pub(super) fn failed(&self, local: &Path, why: impl Display) {
        self.failed.fetch_add(1, Relaxed);
        self.bar.suspend(|| output::remark(format!("cannot copy {}: {why:#}", local.display())));
    }

    pub fn report(&self, global: &Global) -> anyhow::Result<()> {
        self.bar.finish_and_clear();
        let [copied, bytes, unchanged, failed] =
            [&self.copied, &self.bytes, &self.unchanged, &self.failed].map(|count| count.load(Relaxed));
        if global.json {
            output::json(
                &json!({"copied": copied, "bytes": bytes, "unchanged": unchanged, "failed": failed}),
            )?;
        } else {
            let (files, unchanged) = (output::counted(copied, "file"), HumanCount(unchanged));
            output::remark(format!("copied {files} of {}; {unchanged} unchanged", HumanBytes(bytes)));
        }
        ensure!(
            failed == 0,
            "the copy is incomplete: {} could not be copied",
            output::counted(failed, "name")
        );
        Ok(())
    }
}
