//! Tells the replica threads whether a crowd of clients is shaking hands.
//!
//! Anybody can wait in the lobby. So those who wait count only while many others are proving their credentials.

use crate::node::{Input, Node};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// So many must be waiting, and as many must have been admitted in the latest looks.
const CROWD: usize = 32;
/// A crowd has passed once it has not been seen in so many looks, by which time its members have made their first calls.
const LOOKS: usize = 10;
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Lookout {
    admitted: [usize; LOOKS],
    looks_left: usize,
}

impl Lookout {
    fn sees_crowd(&mut self, waiting: usize, admitted: usize) -> bool {
        self.admitted.rotate_right(1);
        self.admitted[0] = admitted;
        let is_crowd = waiting >= CROWD && self.admitted.iter().sum::<usize>() >= CROWD;
        self.looks_left = if is_crowd { LOOKS } else { self.looks_left.saturating_sub(1) };
        self.looks_left > 0
    }
}

pub async fn watch(node: Arc<Node>, waiting: impl Fn() -> usize, admitted: Arc<AtomicUsize>) {
    let (mut lookout, mut told) = (Lookout::default(), false);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let has_crowd = lookout.sees_crowd(waiting(), admitted.swap(0, Ordering::Relaxed));
        if std::mem::replace(&mut told, has_crowd) != has_crowd {
            node.inboxes().for_each(|inbox| inbox.push(Input::Crowd(has_crowd)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_queue_from_which_many_are_admitted_is_a_crowd() {
        let after = |waiting, admitted| {
            let mut lookout = Lookout::default();
            (0..3 * LOOKS).map(|_| lookout.sees_crowd(waiting, admitted)).collect::<Vec<_>>().contains(&true)
        };
        assert_eq!([after(1000, 1), after(1, 1000), after(100, 10)], [false, false, true]);
    }
}
