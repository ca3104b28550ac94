//! Makes up a value of any type that serde can read, so a new call or field is fuzzed without a word here.
//!
//! Values come from small domains, so that calls meet: there are few names, and most numbers are low. The
//! rest are at or beyond the limits. Each run has a [`Style`], which silences some fields and variants. That is
//! *swarm testing* (Groce and others, 2012): with all features on at once, they keep each other shallow.

mod deserializer;

use crate::choices::Choices;
use serde::de::DeserializeOwned;
use tablestack_protocol::exchange::WorkerKey;
use tablestack_protocol::holders::Identity;
use tablestack_protocol::limits::BLOCK_ALIGNMENT;
use tablestack_protocol::volumes::Secret;
use tablestack_protocol::{Inode, PartitionId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const WORK_PARTITIONS: u16 = 3;
pub const WORKERS: [WorkerKey; 4] = [WorkerKey(0), WorkerKey(1), WorkerKey(2), WorkerKey(3)];
/// It opens nearly every volume.
pub const SECRET: Secret = Secret(7);

const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
const ODD_NAMES: [&str; 6] = ["", "\0", "/", ".", "a/b", "é"];
const EXTREMES: [u64; 8] = [255, 4096, 65_535, (1 << 28) - 1, 1 << 31, (1 << 32) - 1, 1 << 63, u64::MAX];
/// Any run has lists of this length, and only some have longer ones.
const CROWD: usize = 7;
const LONG_LISTS: [usize; 4] = [40, 300, 1_100, 5_000];
const LONG_TEXTS: [usize; 8] = [200, 201, 255, 256, 512, 513, 9_000, 70_000];
/// A value takes no more items and bytes once it has about this many.
const VALUE_SIZE: usize = 1 << 20;

/// What stays the same through one run.
#[derive(Clone, Copy)]
pub struct Style {
    seed: u64,
    /// One number or name in so many is odd.
    oddness: usize,
    /// Whether some lists and texts are long.
    is_large: bool,
}

impl Style {
    pub fn new(choices: &mut Choices) -> Style {
        let seed = choices.below(1 << 20) as u64;
        Style { seed, oddness: choices.pick(&[20, 60, 240, 240]), is_large: choices.one_in(6) }
    }

    /// A number below `bound` that is fixed for this run and name.
    pub fn bias(&self, name: &str, bound: u64) -> u64 {
        xxh3_64_with_seed(name.as_bytes(), self.seed) % bound
    }

    /// How often a variant is chosen. Those that get work done are never silenced.
    fn weight(&self, variant: &str) -> usize {
        match variant {
            "Exchange" => 40,
            "Transact" | "Submit" => 16,
            "Write" | "Grow" | "Attached" | "Done" => 8,
            "OpenJob" | "BeginJob" | "Task" | "Heartbeat" | "OpenVolume" | "Placed" => 3,
            _ => [0, 1, 1, 4][self.bias(variant, 4) as usize],
        }
    }
}

/// The numbers that a field of this name could have to mean something, such as the jobs that exist.
pub type Known<'a> = &'a dyn Fn(&str) -> Vec<u64>;

/// None if the type refuses what was made up.
pub fn invent<T: DeserializeOwned>(choices: &mut Choices, style: Style, known: Known) -> Option<T> {
    let place = Target { field: "", type_name: std::any::type_name::<T>() };
    T::deserialize(&mut Inventor { choices, style, known, place, serial: None, size: 0, is_in_span: false })
        .ok()
}

struct Inventor<'a, 'input> {
    choices: &'a mut Choices<'input>,
    style: Style,
    known: Known<'a>,
    place: Target,
    /// The items of a crowd or a long list are made by the same choices, and differ by this number.
    serial: Option<u64>,
    size: usize,
    /// Whether the latest struct is a block's span, whose offset must be aligned.
    is_in_span: bool,
}

/// What is being made.
#[derive(Clone, Copy)]
struct Target {
    /// The innermost one that has a name.
    field: &'static str,
    type_name: &'static str,
}

impl Inventor<'_, '_> {
    fn is_odd(&mut self) -> bool {
        self.choices.one_in(self.style.oddness)
    }

    fn is_long(&mut self) -> bool {
        self.style.is_large && self.size < VALUE_SIZE && self.choices.one_in(40)
    }

    /// Whether to leave the field zero, false or empty.
    fn is_silent(&mut self) -> bool {
        let is_needed = matches!(self.place.field, "tasks" | "reports" | "ops" | "outcome" | "findings");
        let percent =
            if is_needed { 10 } else { [30, 60, 90, 100][self.style.bias(self.place.field, 4) as usize] };
        self.choices.below(100) < percent
    }

    /// What tells this item of a long list from the others, in about half of its fields.
    fn serial(&mut self) -> Option<u64> {
        self.serial.filter(|_| self.choices.one_in(2))
    }

    fn number(&mut self) -> u64 {
        if self.is_odd() {
            return self.choices.pick(&EXTREMES) - self.choices.below(2) as u64;
        }
        let known = (self.known)(self.place.field);
        if !known.is_empty() && !self.choices.one_in(12) {
            return self.choices.pick(&known);
        }
        if self.is_in_span && self.place.field == "offset" {
            return self.serial_or_below(40) * u64::from(BLOCK_ALIGNMENT);
        }
        let work = 1 + self.choices.below(WORK_PARTITIONS.into()) as u16;
        match (self.place.type_name.rsplit("::").next(), self.place.field) {
            (Some("PartitionId"), _) if self.choices.one_in(40) => self.choices.below(6) as u64,
            (Some("PartitionId"), _) => work.into(),
            (Some("Inode" | "UploadId"), _) => Inode::new(PartitionId(work), self.choices.below(20) as u64).0,
            (Some("WorkerId"), _) => self.choices.pick(&WORKERS).worker().0,
            (Some("WorkerKey"), _) => self.choices.pick(&WORKERS).0,
            (Some("Secret"), _) => SECRET.0 as u64,
            (_, "life") => self.choices.one_in(40).into(),
            (_, "lock") => SECRET.lock(),
            (Some("HolderId"), _) => Identity::Key(self.choices.below(4) as u128).holder().0,
            (Some("JobKey"), _) => self.choices.one_in(12).into(),
            (_, "number" | "task" | "edges" | "chunk" | "len") => self.serial_or_below(20),
            (_, "count") => self.choices.pick(&[1, 2, 2, 3]),
            (_, "slots" | "block_lines") => self.choices.pick(&[1, 1, 1, 2]),
            _ if self.is_silent() => 0,
            _ => self.serial_or_below(4),
        }
    }

    fn serial_or_below(&mut self, bound: usize) -> u64 {
        self.serial().unwrap_or(self.choices.below(bound) as u64)
    }

    fn length(&mut self) -> usize {
        match () {
            () if self.size > VALUE_SIZE || self.is_silent() => 0,
            // Only one block can be short, and the inventor makes no full ones.
            () if self.place.type_name.ends_with("Placed]>") && !self.is_odd() => 1,
            () if self.is_long() => self.choices.pick(&LONG_LISTS),
            () if self.serial.is_none() && self.choices.one_in(16) => CROWD,
            () => self.choices.pick(&[1, 1, 2, 3]),
        }
    }

    fn text(&mut self) -> String {
        let text = match self.place.type_name.rsplit("::").next() {
            Some("Path") => self.path(),
            Some("Paths") => (0..self.length()).map(|_| self.path() + "\0").collect(),
            _ if self.is_odd() => self.choices.pick(&ODD_NAMES).into(),
            _ if self.is_long() => "n".repeat(self.choices.pick(&LONG_TEXTS)),
            // Tasks come after ids, so those two must meet.
            _ if matches!(self.place.field, "id" | "after") => self.name(NAMES.len()),
            _ => self.name(4),
        };
        self.size += text.len();
        text
    }

    fn name(&mut self, names: usize) -> String {
        let name = self.choices.pick(&NAMES[..names]);
        self.serial().map_or(name.into(), |serial| format!("{name}{serial}"))
    }

    fn path(&mut self) -> String {
        if self.is_odd() {
            return "/".into();
        }
        let names = 2 + self.style.bias("names", 3) as usize;
        let mut path: String =
            (0..self.choices.pick(&[1, 2, 2, 3])).map(|_| format!("/{}", self.name(names))).collect();
        if self.is_long() {
            path += &"/a".repeat(self.choices.pick(&[30, 2_000]));
        }
        self.size += path.len();
        path
    }

    fn bytes(&mut self) -> Vec<u8> {
        let len = if self.is_long() { self.choices.pick(&LONG_TEXTS) } else { self.choices.below(3) };
        self.size += len;
        vec![self.choices.below(2) as u8; len]
    }

    fn variant(&mut self, variants: &[&str]) -> usize {
        let weights = variants.iter().map(|variant| self.style.weight(variant));
        let mut left = self.choices.below(weights.clone().sum::<usize>().max(1));
        let is_chosen = |weight| left.checked_sub(weight).map(|rest| left = rest).is_none();
        weights.into_iter().position(is_chosen).unwrap_or(0)
    }
}
