//! Keeping the logs of a task's attempts.

use crate::tables::{OtherLog, Part};
use tablestack_engine::Txn;
use tablestack_protocol::TaskNumber;
use tablestack_protocol::limits::LOGS_KEPT;
use tablestack_protocol::logs::{AttemptLog, Pages, kept_pages};
use tablestack_protocol::programs::Log;

impl Part {
    /// Keeps an attempt's log, whatever its outcome, in place of the pages that were saved while it ran.
    pub(crate) fn keep_log(&mut self, txn: &mut Txn, number: TaskNumber, log: Log) {
        if self.removed {
            return txn.free(log.contents());
        }
        self.drop_other_log(txn, number, log.attempt);
        if let Some(earlier) = self.logs.insert(number, log) {
            self.keep_other_log(txn, number, earlier.attempt, AttemptLog::Whole(earlier));
        }
    }

    /// Adds to the log of a task's running attempt.
    pub(crate) fn keep_pages(&mut self, txn: &mut Txn, number: TaskNumber, news: [Pages; 2]) {
        let attempt = self.tasks.get(number).map_or(0, |task| task.attempts);
        if let Some(OtherLog { log: AttemptLog::Partial(streams) }) =
            self.other_logs.get_mut(&(number, attempt))
        {
            return merge(txn, streams, news);
        }
        let mut streams = Default::default();
        merge(txn, &mut streams, news);
        self.keep_other_log(txn, number, attempt, AttemptLog::Partial(streams));
    }

    /// The log of this attempt, or else that of the latest attempt that has one.
    pub(crate) fn find_log(&self, number: TaskNumber, attempt: Option<u32>) -> Option<(u32, AttemptLog)> {
        let last = self.logs.get(&number);
        let attempt =
            attempt.or_else(|| self.other_attempts(number).chain(last.map(|log| log.attempt)).max())?;
        match last {
            Some(log) if log.attempt == attempt => Some((attempt, AttemptLog::Whole(log.clone()))),
            _ => Some((attempt, self.other_logs.get(&(number, attempt))?.log.clone())),
        }
    }

    fn other_attempts(&self, number: TaskNumber) -> impl Iterator<Item = u32> {
        let rows = self.other_logs.iter_from(&(number, 0));
        rows.map_while(move |&((of, attempt), _)| (of == number).then_some(attempt))
    }

    /// The first log stays, since the first failure is often the cause of the others.
    fn keep_other_log(&mut self, txn: &mut Txn, number: TaskNumber, attempt: u32, log: AttemptLog) {
        self.drop_other_log(txn, number, attempt);
        self.other_logs.insert((number, attempt), OtherLog { log });
        let attempts = Vec::from_iter(self.other_attempts(number));
        let surplus = (attempts.len() + 1).saturating_sub(LOGS_KEPT);
        attempts[1..][..surplus].iter().for_each(|&attempt| self.drop_other_log(txn, number, attempt));
    }

    fn drop_other_log(&mut self, txn: &mut Txn, number: TaskNumber, attempt: u32) {
        if !self.other_logs.is_empty()
            && let Some(dropped) = self.other_logs.remove(&(number, attempt))
        {
            txn.free(dropped.log.contents());
        }
    }
}

/// Keeps the newest copy of each page that a stream's size calls for, and frees all others. `news` may be a late repeat.
fn merge(txn: &mut Txn, streams: &mut [Pages; 2], news: [Pages; 2]) {
    for (stream, news) in streams.iter_mut().zip(news) {
        let saved = std::mem::take(stream);
        stream.size = saved.size.max(news.size);
        let (newer, older) = if news.size > saved.size { (news, saved) } else { (saved, news) };
        let mut pages = [newer.pages, older.pages].concat();
        for offset in kept_pages(stream.size) {
            stream.pages.extend(pages.iter().position(|page| page.0 == offset).map(|at| pages.remove(at)));
        }
        txn.free(pages.into_iter().map(|(_, page)| page.content));
    }
}
