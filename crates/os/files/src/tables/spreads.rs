//! The directories that have [spread](crate::sharing). They are in one of two tables, by the format.

use super::Files;
use std::mem;
use std::sync::Arc;
use tablestack_protocol::files::Spread;
use tablestack_protocol::{Format, Inode};

impl Files {
    #[inline]
    pub fn spread_of(&self, directory: Inode) -> Option<&Arc<Spread>> {
        self.spreads.get(&directory).or_else(|| self.old_spreads.get(&directory))
    }

    pub(crate) fn has_spread(&self, directory: Inode) -> bool {
        self.spread_of(directory).is_some()
    }

    pub fn all_spreads(&self) -> impl Iterator<Item = &(Inode, Arc<Spread>)> {
        self.old_spreads.iter().chain(self.spreads.iter())
    }

    pub(crate) fn spreads_from(&self, from: Inode) -> impl Iterator<Item = &(Inode, Arc<Spread>)> {
        self.old_spreads.iter_from(&from).chain(self.spreads.iter_from(&from))
    }

    pub(crate) fn keep_spread(&mut self, directory: Inode, spread: Arc<Spread>) {
        match Format::in_force().has::<15>() {
            true => self.spreads.insert(directory, spread),
            false => self.old_spreads.insert(directory, spread),
        };
    }

    pub(crate) fn drop_spread(&mut self, directory: Inode) -> Option<Arc<Spread>> {
        self.spreads.remove(&directory).or_else(|| self.old_spreads.remove(&directory))
    }

    pub(crate) fn move_old_spreads(&mut self) {
        for (directory, spread) in mem::take(&mut self.old_spreads).iter() {
            self.spreads.insert(*directory, spread.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_tables::{Persist, Sweep, weigh_unpacking};

    #[test]
    fn a_lookup_unpacks_few_of_many_spreads_once_the_format_is_raised() {
        let (mut files, directories) = (Files::default(), (1..=200).map(Inode));
        let spread = Arc::new(Spread { over: Vec::new(), staying: (0..2000).map(|it| it << 20).collect() });
        Format(14).during(|| directories.clone().for_each(|it| files.keep_spread(it, spread.clone())));
        assert_eq!(files.spreads.len(), 0);
        Format(15).during(|| {
            files.move_old_spreads();
            Sweep::default().step_with(usize::MAX, |sweep| files.pack(sweep));
        });
        let (_, bytes) = weigh_unpacking(|| assert_eq!(files.spread_of(Inode(100)), Some(&spread)));
        assert!((1..128 << 10).contains(&bytes), "{bytes}");
        assert!(files.all_spreads().map(|(directory, _)| *directory).eq(directories));
    }
}
