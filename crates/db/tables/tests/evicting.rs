//! Tables whose pages are on a disk: they have the same rows, and cost few reads.

use proptest::prelude::*;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_tables::{
    Array, Delta, DeltaWriter, LoadError, MemoryPages, Persist, Place, Sample, Sink, Source, Spool, Sweep,
    Tree, View, digest, load_new,
};

/// Wide, so that leaves are short and trees have many branches.
type Value = [u64; 32];

#[derive(Clone, Default, tablestack_tables::Tables)]
struct Tables {
    #[table(key(number), value(value))]
    array: Array<u64>,
    #[table(key(number), secret(value))]
    tree: Tree<u32, Value>,
}

const ROWS: u32 = 100_000;

fn evict(tables: &mut Tables) {
    assert!(Sweep::evicting(Duration::ZERO, Duration::ZERO).step(tables, usize::MAX));
}

fn evicted() -> (Tables, MemoryPages) {
    let (mut tables, mut disk) = (Tables::default(), MemoryPages::default());
    for number in 0..ROWS {
        *tables.array.edit(number) = number.into();
        tables.tree.insert(number, std::array::from_fn(|part| u64::from(number) * 7919 * part as u64));
    }
    disk.save(&tables);
    evict(&mut tables);
    (tables, disk)
}

fn reads<T>(disk: &MemoryPages, work: impl FnOnce() -> T) -> u64 {
    let before = disk.reads();
    work();
    disk.reads() - before
}

fn delta(earlier: &Tables, later: &Tables) -> Delta {
    let mut never_in_parts = drop;
    let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut never_in_parts);
    later.diff(earlier, &mut writer);
    writer.finish().unwrap()
}

#[derive(Default)]
struct Stream(Vec<Vec<u8>>, usize);

impl Sink for Stream {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        self.0.push(bytes.into());
        None
    }
}

impl Source for Stream {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        self.1 += 1;
        Ok((None, &self.0[self.1 - 1]))
    }
}

fn sent(tables: &Tables, to: &mut MemoryPages) -> Tables {
    let mut stream = Stream::default();
    tables.save(&mut stream);
    load_new(&mut Spool::new(&mut stream, to)).unwrap()
}

#[test]
fn a_cold_lookup_takes_two_reads_and_the_next_takes_none() {
    let (tables, disk) = evicted();
    for expected in [2, 0] {
        assert_eq!(reads(&disk, || assert_eq!(tables.array.get(70_000), Some(&70_000))), expected);
        assert_eq!(
            reads(&disk, || assert_eq!(tables.tree.get(&70_000).unwrap()[1], 70_000 * 7919)),
            expected
        );
    }
}

#[test]
fn a_start_a_checkpoint_and_a_delta_leave_history_unread() {
    let (mut tables, mut disk) = evicted();
    let (counter, earlier) = (disk.clone(), tables.clone());
    assert_eq!(reads(&counter, || disk.load::<Tables>().unwrap()), 3, "the variables and two roots");
    *tables.array.edit(50_000) = 0;
    tables.tree.remove(&50_000);
    assert_eq!(reads(&counter, || assert_eq!(disk.save(&tables), 5)), 0);
    evict(&mut tables);
    let change = || {
        let mut delta = delta(&earlier, &tables);
        assert!(delta.bytes() < 4_000, "eviction changes no page");
        earlier.with_delta(&mut delta).unwrap()
    };
    assert!(reads(&counter, change) < 12);
}

#[test]
fn only_what_has_gone_unused_is_evicted_and_long_reads_bring_nothing_back() {
    let (mut tables, disk) = evicted();
    let (used, unused, second) = (10, 90_000, Duration::from_secs(1));
    tables.tree.get(&unused);
    for _ in 0..4 {
        tables.tree.get(&used);
        Sweep::evicting(3 * second, second).step(&mut tables, usize::MAX);
    }
    let scanned =
        View::portions(&tables, usize::MAX).map(|view| view.tables.tree.window(view.portion).iter().count());
    assert_eq!(scanned.sum::<usize>(), ROWS as usize);
    assert!(tables.tree.copies_from_floor(7).map(|(key, _)| key).eq(7..ROWS));
    digest(&tables);
    assert_eq!([used, unused].map(|key| reads(&disk, || tables.tree.get(&key))), [0, 2]);
}

#[test]
fn a_stream_is_loaded_onto_the_disk_and_not_into_memory() {
    let ((tables, _), mut disk) = (evicted(), MemoryPages::default());
    let received = sent(&tables, &mut disk);
    assert_eq!(disk.save(&received), 3, "the variables and two roots");
    assert_eq!(reads(&disk, || received.tree.get(&7)), 2);
    assert_eq!(digest(&received), digest(&tables));
}

#[derive(Clone, Debug)]
enum Op {
    Write {
        from: u32,
        span: u32,
        gap: usize,
    },
    Remove {
        from: u32,
        span: u32,
    },
    Truncate(u32),
    Delta,
    /// The follower is sent the leader's tables.
    CatchUp,
    Save {
        replica: usize,
        merges: bool,
    },
    Evict {
        replica: usize,
        bytes: usize,
    },
    Restart(usize),
}

fn op() -> impl Strategy<Value = Op> {
    prop_oneof![
        4 => (0..6000u32, 0..2000u32, 1..300usize).prop_map(|(from, span, gap)| Op::Write { from, span, gap: gap % 3 + gap / 200 * gap + 1 }),
        2 => (0..6000u32, 0..1500u32).prop_map(|(from, span)| Op::Remove { from, span }),
        1 => (0..30_000u32).prop_map(Op::Truncate),
        3 => Just(Op::Delta),
        1 => Just(Op::CatchUp),
        4 => (0..2usize, any::<bool>()).prop_map(|(replica, merges)| Op::Save { replica, merges }),
        4 => (0..2usize, 10..24usize).prop_map(|(replica, bits)| Op::Evict { replica, bytes: 1 << bits }),
        1 => (0..2usize).prop_map(Op::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn replicas_that_evict_as_they_like_agree_with_one_that_never_does(ops in prop::collection::vec(op(), 0..50)) {
        let (mut replicas, mut disks): ([Tables; 2], [MemoryPages; 2]) = Default::default();
        let (mut control, mut earlier, mut snapshots) = (Tables::default(), Tables::default(), Vec::new());
        let mut numbered = BTreeMap::new();
        for (op, step) in ops.into_iter().chain([Op::Delta]).zip(1..) {
            match op {
                Op::Write { from, span, gap } => for key in (from..from + span).step_by(gap) {
                    numbered.insert(key * 4, step);
                    for tables in [&mut replicas[0], &mut control] {
                        *tables.array.edit(key * 4) = step;
                        tables.tree.insert(key, [step; 32]);
                    }
                },
                Op::Remove { from, span } => for tables in [&mut replicas[0], &mut control] {
                    tables.tree.drain_from(&from, |&key| key < from + span, |_, _| {});
                },
                Op::Truncate(end) => {
                    numbered.split_off(&end.next_multiple_of(64));
                    [&mut replicas[0], &mut control].into_iter().for_each(|tables| tables.array.truncate(end));
                }
                Op::Delta | Op::CatchUp => {
                    replicas[1] = match op {
                        Op::Delta => replicas[1].with_delta(&mut delta(&earlier, &replicas[0])).unwrap(),
                        _ => sent(&replicas[0], &mut disks[1]),
                    };
                    earlier = replicas[0].clone();
                    snapshots.push((replicas.clone(), digest(&control)));
                }
                Op::Save { replica, merges } => {
                    if merges {
                        disks[replica].keep_nothing();
                    }
                    disks[replica].save(&replicas[replica]);
                }
                Op::Evict { replica, bytes } => _ = Sweep::default().step(&mut replicas[replica], bytes),
                Op::Restart(replica) => {
                    disks[replica].save(&replicas[replica]);
                    replicas[replica] = disks[replica].load().unwrap();
                }
            }
        }
        for (replicas, expected) in snapshots {
            prop_assert_eq!(replicas.each_ref().map(digest), [expected; 2]);
        }
        for tables in &replicas {
            prop_assert_eq!(Sample::of(tables, 70, 100_000), Sample::of(&control, 70, 100_000));
            let written = tables.array.iter_from(0).map(|(number, row)| (number, *row)).filter(|(_, row)| *row > 0);
            prop_assert!(written.eq(numbered.clone()));
        }
    }
}
