//! A garbled job file is refused or accepted, and never reaches a panic. `PROPTEST_CASES` makes this run
//! for longer.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use std::io::Cursor;
use tablestack_jobfile::check;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::generate::{Recipe, Shape};

const WORDS: [&str; 16] = [
    "",
    "\"",
    "\\",
    "\n",
    "{",
    "]",
    ",",
    "/",
    "/..",
    "0",
    "-",
    "1e9",
    "null",
    "\\u0000",
    "\\ud800",
    "18446744073709551616",
];

#[derive(Clone, Debug)]
enum Harm {
    Replace(Index, usize, Vec<u8>),
    /// Often leaves valid lines, with other references between them.
    ChangeDigit(Index, u8),
    MoveLine(Index, Index),
    DropLine(Index),
}

fn harm() -> impl Strategy<Value = Harm> {
    let word = prop_oneof![select(&WORDS[..]).prop_map(Vec::from), any::<u8>().prop_map(|byte| vec![byte])];
    prop_oneof![
        (any::<Index>(), 0..4usize, word).prop_map(|(at, len, word)| Harm::Replace(at, len, word)),
        (any::<Index>(), b'0'..=b'9').prop_map(|(at, digit)| Harm::ChangeDigit(at, digit)),
        any::<(Index, Index)>().prop_map(|(from, to)| Harm::MoveLine(from, to)),
        any::<Index>().prop_map(Harm::DropLine),
    ]
}

fn apply(mut file: Vec<u8>, harm: Harm) -> Vec<u8> {
    let mut lines: Vec<_> = file.split(|&byte| byte == b'\n').map(<[u8]>::to_vec).collect();
    let count = lines.len();
    match harm {
        Harm::Replace(at, len, word) => {
            let start = at.index(file.len());
            file.splice(start..file.len().min(start + len), word);
            return file;
        }
        Harm::ChangeDigit(at, digit) => {
            let start = at.index(file.len());
            file[start..]
                .iter_mut()
                .filter(|byte| byte.is_ascii_digit())
                .take(1)
                .for_each(|byte| *byte = digit);
            return file;
        }
        Harm::MoveLine(from, to) => lines.swap(from.index(count), to.index(count)),
        Harm::DropLine(at) => drop(lines.remove(at.index(count))),
    }
    lines.join(&b'\n')
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_garbled_job_is_judged_calmly(
        shape in select(Shape::ALL).prop_filter("its bytes are slow to hash", |&shape| shape != Shape::Bytes),
        seed: u64,
        harms in prop::collection::vec(harm(), 1..4),
    ) {
        let file = harms.into_iter().fold(Recipe::new(shape, 20, seed).to_vec(), apply);
        let is_valid = check(Cursor::new(file.clone())).is_ok();
        prop_assert!(Expected::of(Cursor::new(file)).is_err() || is_valid);
    }
}
