//! The tables against the standard library's, through freezes and checkpoints.

use proptest::prelude::*;
use std::collections::BTreeMap;
use tablestack_tables::{Array, Delta, DeltaWriter, MemoryPages, Persist, Tree};

/// Wide, so that leaves are short and split often.
type Value = [u64; 32];

#[derive(Clone, Debug)]
enum Op {
    Insert(u16),
    Append(u16),
    Bump(u16),
    Remove(u16),
    Drain(u16, u16),
    Freeze,
    Reload,
}

fn op() -> impl Strategy<Value = Op> {
    let key = || 0..400u16;
    prop_oneof![
        12 => key().prop_map(Op::Insert),
        1 => (0..40u16).prop_map(Op::Append),
        3 => key().prop_map(Op::Bump),
        6 => key().prop_map(Op::Remove),
        1 => (key(), 0..60u16).prop_map(|(from, span)| Op::Drain(from, from + span)),
        1 => Just(Op::Freeze),
        1 => Just(Op::Reload),
    ]
}

fn same(tree: &Tree<u16, Value>, model: &BTreeMap<u16, Value>) -> bool {
    tree.len() == model.len() && tree.iter().map(|(key, value)| (key, value)).eq(model)
}

proptest! {
    #[test]
    fn a_tree_is_an_ordered_map(ops in prop::collection::vec(op(), 0..600), probe in 0..400u16) {
        let (mut tree, mut model) = (Tree::default(), BTreeMap::<u16, Value>::new());
        let (mut snapshots, mut disk) = (Vec::new(), MemoryPages::default());
        for (step, op) in ops.into_iter().enumerate() {
            let value = [step as u64; 32];
            match op {
                Op::Insert(key) => prop_assert_eq!(tree.insert(key, value), model.insert(key, value)),
                Op::Append(count) => {
                    let end = model.keys().next_back().map_or(0, |last| last + 1);
                    for key in end..end + count {
                        prop_assert_eq!(tree.insert(key, value), model.insert(key, value));
                    }
                }
                Op::Bump(key) => {
                    tree.get_or_insert_with(&key, || value)[0] += 1;
                    model.entry(key).or_insert(value)[0] += 1;
                }
                Op::Remove(key) => prop_assert_eq!(tree.remove(&key), model.remove(&key)),
                Op::Drain(from, to) => {
                    let mut taken = Vec::new();
                    tree.drain_from(&from, |&key| key < to, |key, value| taken.push((key, value)));
                    prop_assert_eq!(taken, model.extract_if(from..to, |_, _| true).collect::<Vec<_>>());
                }
                Op::Freeze => {
                    disk.save(&tree);
                    snapshots.push((tree.clone(), model.clone()));
                }
                Op::Reload => {
                    disk.save(&tree);
                    tree = disk.load().unwrap();
                }
            }
            prop_assert_eq!(tree.get(&probe), model.get(&probe));
            prop_assert_eq!(tree.floor(&probe).map(|row| &row.0), model.range(..=probe).next_back().map(|row| row.0));
            prop_assert_eq!(tree.iter_from(&probe).count(), model.range(probe..).count());
        }
        prop_assert!(same(&tree, &model));
        prop_assert!(snapshots.iter().all(|(tree, model)| same(tree, model)));
    }
}

#[test]
fn a_checkpoint_writes_only_what_changed() {
    let (mut array, mut disk) = (Array::<u32>::default(), MemoryPages::default());
    (0..10_000).for_each(|number| *array.edit(number) = number);
    let snapshot = array.clone();
    *array.edit(7) = 0;
    assert!(disk.save(&snapshot) > 100);
    assert_eq!(disk.save(&array), 2, "the list of pages, and the page that changed");

    let loaded: Array<u32> = disk.load().unwrap();
    assert_eq!((snapshot.get(7), loaded.get(7), loaded.get(9_999)), (Some(&7), Some(&0), Some(&9_999)));
}

/// Removes a stretch of rows, or writes some with gaps between. Trees of these have many branches.
fn change(tree: &mut Tree<u16, Value>, model: &mut BTreeMap<u16, Value>, (from, span, gap): (u16, u16, u16)) {
    if gap == 0 {
        tree.drain_from(&from, |&key| key < from + span, |_, _| {});
        model.retain(|key, _| !(from..from + span).contains(key));
    }
    for key in (from..from + span).filter(|key| key.checked_rem(gap) == Some(0)) {
        assert_eq!(tree.insert(key, [span.into(); 32]), model.insert(key, [span.into(); 32]));
    }
}

fn delta<T: Persist>(follower: &T, earlier: &T, later: &T) -> T {
    let mut whole = Delta::default();
    let mut gather = |part| whole.append(part);
    let mut writer = DeltaWriter::new(usize::MAX, 500, &mut gather);
    later.diff(earlier, &mut writer);
    let last = writer.finish().unwrap();
    whole.append(last);
    follower.with_delta(&mut whole).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// In each round the follower repeats some of the changes, and takes the rest from a delta.
    #[test]
    fn a_delta_fits_any_state_between_its_snapshots(
        rounds in prop::collection::vec(
            (prop::collection::vec((0..6000u16, 0..1500u16, 0..4u16), 0..6), 0..6usize, any::<bool>()),
            1..10,
        )
    ) {
        let (mut leader, mut follower, mut model) = (Tree::default(), Tree::default(), BTreeMap::new());
        for (changes, repeated, reloads) in rounds {
            let (earlier, mut follower_model) = (leader.clone(), model.clone());
            changes.iter().for_each(|&it| change(&mut leader, &mut model, it));
            changes.iter().take(repeated).for_each(|&it| change(&mut follower, &mut follower_model, it));
            if reloads {
                let mut disk = MemoryPages::default();
                disk.save(&follower);
                follower = disk.load().unwrap();
            }
            follower = delta(&follower, &earlier, &leader);
            prop_assert!(same(&leader, &model) && same(&follower.clone(), &model));
            prop_assert!(model.iter().step_by(7).all(|(key, value)| follower.get(key) == Some(value)));
        }
    }
}

#[test]
fn a_delta_holds_only_what_changed_and_is_given_up_beyond_its_bound() {
    let mut array = Array::<u64>::default();
    (0..10_000).for_each(|number| *array.edit(number) = u64::from(number).pow(4));
    let earlier = array.clone();
    *array.edit(7) = 0;
    let fits = |earlier: &Array<u64>| {
        let mut ignore = drop;
        let mut writer = DeltaWriter::new(1000, 500, &mut ignore);
        array.diff(earlier, &mut writer);
        writer.finish().is_some()
    };
    assert!(fits(&earlier) && !fits(&Array::default()));
    assert!(delta(&earlier, &earlier, &array).iter_from(0).eq(array.iter_from(0)));
}
