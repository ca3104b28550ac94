//! How wide and narrow tasks share a worker. The worker starts its reserve by these rules, and the scheduler's rows follow.

/// A task in a reserve.
pub trait Waiting: Copy {
    fn slots(self) -> u32;
    fn priority(self) -> i8;
}

/// Which task of a reserve starts now. The `first` is the oldest of the highest priority, and it starts if it `fits`, with
/// two exceptions that keep wide tasks from idling slots:
///
/// - A wide task that fits goes before the narrow ones of its priority, which would scatter its slots.
/// - While the first waits, tasks that `may_fill` start in the *gaps*: the `free` slots that it need not [keep](slots_to_keep).
pub fn next_to_start<T: Waiting>(
    first: T,
    mut all: impl Iterator<Item = T>,
    (capacity, free): (u32, u32),
    running: impl Iterator<Item = u32>,
    fits: impl Fn(T) -> bool,
    may_fill: impl Fn(T) -> bool,
) -> Option<T> {
    if fits(first) {
        let is_wide_peer = |task: &T| task.slots() > 1 && task.priority() == first.priority();
        let wide = (first.slots() == 1 && free > 1).then(|| all.find(is_wide_peer)).flatten();
        return wide.filter(|&wide| fits(wide)).or(Some(first));
    }
    let filler =
        (free > 0).then(|| all.find(|&task| task.slots() == 1 && may_fill(task) && fits(task)))??;
    (free > slots_to_keep(capacity, first.slots(), running)).then_some(filler)
}

/// How many of a worker's `capacity` slots must be kept free for a task of this `width`, beside tasks of the
/// `running` widths. Others may use the rest, and do not delay it, however long they run.
///
/// Take the fewest of the widest running tasks that leave no room for it. It cannot start before one of those has ended,
/// which frees at least as many slots as the narrowest of them has.
pub fn slots_to_keep(capacity: u32, width: u32, running: impl Iterator<Item = u32>) -> u32 {
    let mut wide = Vec::from_iter(running.filter(|&slots| slots > 1));
    wide.sort_unstable();
    let mut room = capacity;
    let in_the_way = wide.into_iter().rev().find(|&slots| {
        room = room.saturating_sub(slots);
        room < width
    });
    width.saturating_sub(in_the_way.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_task_that_must_end_first_lowers_what_is_kept() {
        let kept = |width, running: &[u32]| slots_to_keep(64, width, running.iter().copied());
        assert_eq!([kept(40, &[1, 50, 1]), kept(60, &[50]), kept(22, &[20, 30])], [0, 10, 2]);
        assert_eq!([kept(14, &[50, 1]), kept(64, &[1; 9])], [14, 64]);
    }
}
