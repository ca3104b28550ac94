//! What tables hold in memory, and how large the pieces are in which they leave it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use tablestack_tables::{
    Array, DeltaWriter, Glances, MemoryPages, Persist, Place, SWELLING_BYTES, Sample, Sink, Sparing, Sweep,
    Swelling, Tree, View, weigh_unpacking,
};
use tablestack_wire::Format;
use tablestack_wire::limits::MAX_PAGE_BYTES;

thread_local!(static ALIVE: Cell<usize> = const { Cell::new(0) });

/// A row that counts how many of its kind are unpacked.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "u32")]
struct Counted(u32);

impl From<u32> for Counted {
    fn from(value: u32) -> Counted {
        ALIVE.set(ALIVE.get() + 1);
        Counted(value)
    }
}

impl Clone for Counted {
    fn clone(&self) -> Counted {
        self.0.into()
    }
}

impl Default for Counted {
    fn default() -> Counted {
        0.into()
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        ALIVE.set(ALIVE.get() - 1);
    }
}

#[derive(Clone, Default, tablestack_tables::Tables)]
struct Tables {
    #[table(key(number), value(counted))]
    array: Array<Counted>,
    #[table(key(number), value(counted))]
    tree: Tree<u32, Counted>,
}

const ROWS: u32 = 100_000;

fn filled() -> Tables {
    let mut tables = Tables::default();
    for number in 0..ROWS {
        *tables.array.edit(number) = number.into();
        tables.tree.insert(number, number.into());
    }
    tables
}

fn is_filled(Tables { array, tree }: &Tables) -> bool {
    let has = |number| {
        array.get(number).is_some_and(|row| row.0 == number) && tree.get(&number) == array.get(number)
    };
    tree.len() == ROWS as usize && (0..ROWS).all(has)
}

#[test]
fn a_checkpoint_stays_packed_until_it_is_used() {
    let mut disk = MemoryPages::default();
    disk.save(&filled());
    let loaded: Tables = disk.load().unwrap();
    assert_eq!(ALIVE.get(), 0);
    assert_eq!(loaded.array.get(7).unwrap().0, 7);
    assert!(ALIVE.get() < 100);
    assert!(is_filled(&loaded));
}

#[test]
fn peeking_unpacks_nothing() {
    let mut disk = MemoryPages::default();
    disk.save(&filled());
    let Tables { array, tree } = disk.load().unwrap();
    assert_eq!((array.peek(7), tree.peek(&7)), (None, None));
    assert_eq!(ALIVE.get(), 0);
    assert_eq!((array.get(7), tree.get(&7)), (array.peek(7), tree.peek(&7)));
}

#[test]
fn a_sweep_packs_every_page_in_short_steps() {
    let mut tables = filled();
    let (mut sweep, mut alive) = (Sweep::default(), ALIVE.get());
    while !sweep.step(&mut tables, 10_000) {
        assert!(alive - ALIVE.get() < 5_000);
        alive = ALIVE.get();
    }
    assert_eq!(ALIVE.get(), 0);
    assert!(is_filled(&tables));
}

#[test]
fn sweeps_spare_the_heavy_pages_that_entry_after_entry_needs_as_far_as_there_is_room() {
    let mut array = Array::<Vec<u8>>::default();
    (0..64 * 30).for_each(|number| *array.edit(number) = vec![1; 2_000]);
    let sweep = |array: &mut Array<_>, entry, bytes| {
        let mut sweep = Sweep::default();
        sweep.spare(Sparing { entry, bytes });
        assert!(sweep.step(array, usize::MAX));
    };
    sweep(&mut array, 1, usize::MAX);
    for round in 0..20 {
        let _snapshot = (round % 2 == 0).then(|| array.clone());
        assert_eq!([0, 64].map(|number| array.peek(number).is_some()), [round >= 2; 2], "round {round}");
        let once = 64 * (round + 2);
        array.edit(0).reverse();
        array.edit(once).reverse();
        assert!(array.get(64).is_some());
        // Once a page is busy, sweeps may be far apart.
        sweep(&mut array, 100 + u64::from(round * round), usize::MAX);
        assert_eq!(array.peek(once), None);
    }
    sweep(&mut array, 100 + 19 * 19, 300_000);
    assert_eq!([0, 64].map(|number| array.peek(number).is_some()), [true, false]);
    sweep(&mut array, 1_000, usize::MAX);
    assert_eq!(array.peek(0), None);
}

#[test]
fn a_sweep_evicts_saved_pages_a_branch_at_a_time_and_leaves_nothing_more_to_save() {
    let (mut tables, mut disk) = (filled(), MemoryPages::default());
    disk.save(&tables);
    let (mut sweep, mut alive) = (Sweep::default(), ALIVE.get());
    while !sweep.step(&mut tables, 10_000) {
        assert!(alive - ALIVE.get() <= 64 * 512);
        alive = ALIVE.get();
    }
    assert_eq!(ALIVE.get(), 0);
    assert!(disk.save(&tables) < 10, "only the lists of pages are written");
    assert!(is_filled(&tables) && is_filled(&disk.load().unwrap()));
}

#[test]
fn portions_have_each_row_once_and_leave_nothing_unpacked() {
    let (mut tables, mut disk) = (filled(), MemoryPages::default());
    (ROWS..8 * ROWS).for_each(|number| drop(tables.tree.insert(number, number.into())));
    disk.save(&tables);
    tables = disk.load().unwrap();
    let (mut in_array, mut in_tree, mut from_middle) = (Vec::new(), Vec::new(), Vec::new());
    for View { tables, portion, .. } in View::portions(&tables, usize::MAX) {
        let window = tables.tree.window(portion);
        in_array.extend(tables.array.iter_portion(portion).map(|(_, row)| row.0));
        in_tree.extend(window.iter().map(|(_, row)| row.0));
        from_middle.extend(window.iter_from(&(5 * ROWS)).map(|(_, row)| row.0));
        assert!(ALIVE.get() < 5 * ROWS as usize);
    }
    assert_eq!(ALIVE.get(), 0);
    assert!(in_array[..ROWS as usize].iter().copied().eq(0..ROWS));
    assert!(in_tree.into_iter().eq(0..8 * ROWS) && from_middle.into_iter().eq(5 * ROWS..8 * ROWS));
}

#[test]
fn glances_at_every_page_keep_few_unpacked() {
    let mut array = Array::<Counted>::default();
    (0..ROWS).for_each(|number| *array.edit(number) = number.into());
    Sweep::default().step(&mut array, usize::MAX);
    let glances = Glances::within(10_000 * size_of::<Counted>());
    for number in (0..ROWS).step_by(64) {
        assert_eq!(glances.at(&array, |array| array.get(number).unwrap().0), number);
        assert!(ALIVE.get() < 10_000);
    }
}

#[test]
fn portions_of_a_huge_table_are_no_larger_than_their_reader_allows() {
    let (mut array, row) = (Array::<Bytes>::default(), Bytes::from(vec![0; 4 << 10]));
    (0..100_000).for_each(|number| *array.edit(number) = row.clone());
    Sweep::default().step(&mut array, usize::MAX);
    let bytes = |allowed| View::portions(&array, allowed).next().unwrap().bytes;
    assert!(bytes(usize::MAX) > 12 << 20 && bytes(5 << 20) < 6 << 20);
}

#[test]
fn scattered_writes_pack_as_much_as_they_unpack_and_leave_a_snapshot_packed() {
    let (mut array, mut swelling) = (Array::<Counted>::default(), Swelling::default());
    (0..40 * ROWS).for_each(|number| *array.edit(number) = number.into());
    Sweep::default().step(&mut array, usize::MAX);
    let _snapshot = array.clone();
    swelling.begin();
    for number in (0..40 * ROWS).step_by(64) {
        array.edit(number).0 = 0;
        if swelling.is_excessive() {
            swelling.undo(&mut array);
        }
        assert!(ALIVE.get() < 20 * ROWS as usize);
    }
}

#[test]
fn a_page_that_alone_exceeds_the_bound_is_unpacked_once_for_many_steps() {
    let (mut array, mut swelling) = (Array::<Vec<u8>>::default(), Swelling::default());
    *array.edit(0) = vec![1; SWELLING_BYTES * 3 / 5];
    Sweep::default().step(&mut array, usize::MAX);
    swelling.begin();
    let ((), unpacked) = weigh_unpacking(|| {
        for _ in 0..20 {
            array.edit(0).push(1);
            if swelling.is_excessive() {
                swelling.undo(&mut array);
            }
        }
    });
    assert!((SWELLING_BYTES..2 * SWELLING_BYTES).contains(&unpacked), "{unpacked}");
}

/// Bytes that do not compress.
fn noise(len: usize) -> Bytes {
    let step = |state: &u64| Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
    std::iter::successors(Some(len as u64), step).map(|state| (state >> 56) as u8).take(len).collect()
}

#[derive(Default)]
struct Largest(usize);

impl Sink for Largest {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        self.0 = self.0.max(bytes.len());
        None
    }
}

#[test]
fn rows_of_any_size_leave_in_small_pieces_and_are_written_once() {
    // Among these are a page and a row whose encodings fill a piece exactly.
    let around_a_piece = (MAX_PAGE_BYTES - 7..=MAX_PAGE_BYTES - 3).map(|len| vec![len]);
    for lengths in around_a_piece.chain([vec![2 * MAX_PAGE_BYTES + 1, 0, 5], vec![MAX_PAGE_BYTES / 4; 9]]) {
        let mut tree = Tree::<u8, Bytes>::default();
        (0..).zip(lengths).for_each(|(key, len)| drop(tree.insert(key, noise(len))));
        let mut largest = Largest::default();
        tree.save(&mut largest);
        assert!(largest.0 < MAX_PAGE_BYTES + MAX_PAGE_BYTES / 100);

        let mut disk = MemoryPages::default();
        disk.save(&tree);
        let mut loaded: Tree<u8, Bytes> = disk.load().unwrap();
        assert!(Sweep::default().step(&mut loaded, usize::MAX));
        assert!(loaded.iter().eq(tree.iter()));
        assert!(disk.save(&loaded) <= 2, "only the root and the outline are written again");
    }
}

#[test]
fn a_delta_is_given_up_at_a_page_of_several_pieces() {
    let mut array = Array::<Bytes>::default();
    (0..64).for_each(|number| *array.edit(number) = noise(MAX_PAGE_BYTES / 32));
    let mut ignore = drop;
    let mut writer = DeltaWriter::new(usize::MAX, 500, &mut ignore);
    array.diff(&Array::default(), &mut writer);
    assert!(writer.finish().is_none());
}

#[test]
fn samples_see_every_row_whether_it_is_packed_or_not_and_unpack_none() {
    let pass = |tables: &Tables| {
        let next = |last: &Sample| (last.next > 0).then(|| Sample::of(tables, last.next, 10_000));
        Vec::from_iter(std::iter::successors(Some(Sample::of(tables, 0, 10_000)), next))
    };
    let mut disk = MemoryPages::default();
    disk.save(&filled());
    let loaded = disk.load().unwrap();
    let of_packed = pass(&loaded);
    assert_eq!(ALIVE.get(), 0);
    assert!(of_packed.len() > 100 && of_packed == pass(&filled()));
    for number in [0, ROWS / 3, ROWS - 1] {
        let (mut one, mut other) = (filled(), filled());
        one.array.edit(number).0 ^= 1;
        other.tree.get_mut(&number).unwrap().0 ^= 1;
        for changed in [one, other] {
            assert_eq!(pass(&changed).iter().zip(&of_packed).filter(|(one, other)| one != other).count(), 1);
        }
    }
}

#[test]
fn a_heavy_row_unpacks_few_of_its_neighbours_though_they_came_in_an_older_format() {
    let mut bags = Tree::<(u32, u32), Vec<u8>>::default();
    let mut wave = |format: Format, number| {
        format.during(|| {
            Sweep::default().step(&mut bags, usize::MAX);
            weigh_unpacking(|| (0..20).for_each(|to| bags.insert_heavy((to, number), vec![0; 8 << 10]))).1
        })
    };
    let old = Vec::from_iter((0..100).map(|number| wave(Format(14), number)));
    let new = Vec::from_iter((100..110).map(|number| wave(Format::CURRENT, number)));
    assert!(new[9] < 20 * (100 << 10) && old[99] > 10 * new[9], "{old:?} {new:?}");
    assert!(bags.iter().map(|row| row.0).eq((0..20).flat_map(|to| (0..110).map(move |number| (to, number)))));
}
