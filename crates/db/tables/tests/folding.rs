//! A folded group of tables has the same rows, through checkpoints, deltas and views.

use proptest::prelude::*;
use tablestack_tables::{
    DeltaWriter, Fold, MemoryPages, Persist, Sample, Shared, Sweep, Tables, Tree, weigh_unpacking,
};

#[derive(Clone, Default, Tables)]
struct Group {
    changes: u32,
    #[table(key(key), value(value))]
    even: Tree<u32, u64>,
    #[table(key(key), value(value))]
    odd: Tree<u32, u64>,
}

impl Fold for Group {
    type Summary = u32;

    fn summary(&self) -> &u32 {
        &self.changes
    }
}

impl Group {
    fn insert(&mut self, key: u32) {
        self.changes += 1;
        let tree = if key.is_multiple_of(2) { &mut self.even } else { &mut self.odd };
        tree.insert(key, u64::from(self.changes).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    }

    fn rows(&self) -> Vec<(u32, u64)> {
        self.even.iter().chain(self.odd.iter()).copied().collect()
    }
}

fn folded(rows: u32) -> Shared<Group> {
    let mut group = Shared::<Group>::default();
    (0..rows).for_each(|key| group.insert(key));
    group.fold();
    group
}

#[test]
fn a_folded_group_is_one_page_that_is_written_once() {
    let (group, mut disk) = (folded(10), MemoryPages::default());
    assert_eq!((disk.save(&group), disk.save(&group)), (1, 0));
    assert_eq!(disk.save(&disk.load::<Shared<Group>>().unwrap()), 0);
    assert!(folded(10_000).open().is_some());
}

#[test]
fn a_sweep_frees_what_a_reader_has_unfolded() {
    let unfolds = |group: &Shared<Group>| weigh_unpacking(|| group.changes).1 > 0;
    let mut group = folded(10);
    assert_eq!(weigh_unpacking(|| *group.summary()), (10, 0));
    assert!(unfolds(&group) && !unfolds(&group));
    assert!(Sweep::default().step(&mut group, usize::MAX));
    assert!(unfolds(&group));
}

proptest! {
    #[test]
    fn a_delta_fits_every_state_between_its_snapshots(steps in prop::collection::vec((0..6, 0..9u32), 1..30)) {
        let (mut group, mut model) = (Shared::<Group>::default(), Group::default());
        let mut snapshots = vec![group.clone()];
        for (step, key) in steps {
            match step {
                0 | 1 => group.fold(),
                2 => _ = Sweep::default().step(&mut group, usize::MAX),
                _ => [&mut *group, &mut model].into_iter().for_each(|it| it.insert(key)),
            }
            snapshots.push(group.clone());
        }
        for (first, earlier) in snapshots.iter().enumerate() {
            let mut unsent = |_| {};
            let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut unsent);
            group.diff(earlier, &mut writer);
            let delta = writer.finish().unwrap();
            for between in &snapshots[first..] {
                let mut disk = MemoryPages::default();
                disk.save(between);
                let copy = disk.load::<Shared<Group>>().unwrap().with_delta(&mut delta.clone()).unwrap();
                prop_assert_eq!((copy.rows(), *copy.summary()), (model.rows(), model.changes));
                prop_assert_eq!(Sample::of(&copy, 0, usize::MAX), Sample::of(&group, 0, usize::MAX));
            }
        }
    }
}
