//! How many tasks a file has, long before its end is read.
//!
//! A submitter that stays just ahead of the workers reaches the end of a large file only when the job is nearly
//! over. So it assumes that the remaining lines are as long as those so far, and sends the estimate to the map
//! partition with the pins that it sends anyway.

use std::fs::File;
use std::io::BufRead;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;

/// So much of a file is decoded to see how much text a byte of it gives.
const SAMPLE_BYTES: u64 = 128 << 10;
/// The significant digits of an estimate. More would only flicker.
const DIGITS: u32 = 3;

/// About how long a file's text is once it is decoded, which differs from its size if it is compressed or in UTF-16.
/// A pipe has no size.
pub(super) fn text_bytes(file: BorrowedFd) -> Option<u64> {
    let file = File::from(file.try_clone_to_owned().ok()?);
    let size = file.metadata().ok().filter(|it| it.is_file())?.len();
    let mut sample = vec![0; size.min(SAMPLE_BYTES) as usize];
    file.read_exact_at(&mut sample, 0).ok()?;
    let (mut text, mut decoded) = (tablestack_text::decode(&sample[..]).ok()?, 0);
    // A sample of a compressed file ends in an error.
    while let Ok(bytes @ 1..) = text.fill_buf().map(<[u8]>::len) {
        text.consume(bytes);
        decoded += bytes;
    }
    Some((size as f64 * (decoded as f64 / sample.len().max(1) as f64)).round() as u64)
}

pub(super) struct Estimator {
    /// A pipe has no size, and so no estimate.
    file_bytes: Option<u64>,
    bytes_read: u64,
    tasks_read: u64,
}

impl Estimator {
    pub fn new(file_bytes: Option<u64>) -> Estimator {
        Estimator { file_bytes, bytes_read: 0, tasks_read: 0 }
    }

    pub fn tasks_read(&self) -> u64 {
        self.tasks_read
    }

    pub fn line_bytes(&self) -> u64 {
        self.bytes_read / self.tasks_read.max(1)
    }

    /// Counts one more block, and returns the estimate for the whole file.
    pub fn after_block(&mut self, tasks: u32, bytes: usize) -> Option<u64> {
        self.tasks_read += u64::from(tasks);
        self.bytes_read += bytes as u64;
        // A file that has outgrown its size is no better than a pipe.
        let file_bytes = self.file_bytes.filter(|&size| size >= self.bytes_read)?;
        let estimate = (self.tasks_read as f64 * file_bytes as f64 / self.bytes_read as f64) as u64;
        let unit = 10u64.pow(estimate.checked_ilog10()?.saturating_sub(DIGITS - 1));
        estimate.checked_next_multiple_of(unit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_lines_so_far() {
        let mut estimator = Estimator::new(Some(4_000_000_000));
        assert_eq!(estimator.after_block(1_000, 100_000), Some(40_000_000));
        assert_eq!(estimator.after_block(1_000, 200_000), Some(26_700_000));
        assert_eq!(estimator.after_block(1_000, 4_000_000_000), None);
        assert_eq!(Estimator::new(Some(70)).after_block(7, 70), Some(7));
        assert_eq!(Estimator::new(None).after_block(7, 70), None);
    }
}
