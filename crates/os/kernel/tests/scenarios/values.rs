//! The values that one call's blob brings have a row each.

use crate::scenario::Scenario;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::{Misuse, Refusal};

const HERE: usize = 1;
const BLOCK: u32 = BLOCK_BYTES as u32;

/// Writes `/0`, `/1` and so on, each with an offset, a length and a checksum.
fn write(values: &[(u32, u32, u32)]) -> (Scenario, Result<(), Refusal>) {
    let mut scenario = Scenario::new(1);
    scenario.blob_bytes = 2 * BLOCK;
    let op = |(number, &(offset, len, checksum))| FileOp::Write {
        path: format!("/{number}").parse().unwrap(),
        content: NewContent::InBlob { offset, len, checksum },
        replace: false,
    };
    let answer = scenario.call(HERE, Transact { ops: values.iter().enumerate().map(op).collect() });
    scenario.blob_bytes = 0;
    (scenario, answer.map(drop))
}

fn checksums(scenario: &Scenario) -> Vec<u32> {
    scenario.databases[HERE].content.extents().map(|extent| extent.checksum).collect()
}

#[test]
fn a_value_lives_for_as_long_as_a_file_has_it_and_no_longer() {
    let (mut scenario, answer) = write(&[(10, BLOCK, 2), (0, 10, 1), (0, 10, 1)]);
    assert_eq!((answer, checksums(&scenario)), (Ok(()), vec![1, 2]));
    for (path, left) in [("/0", &[1][..]), ("/1", &[1]), ("/2", &[])] {
        let delete = FileOp::Delete { path: path.parse().unwrap(), recursive: false };
        scenario.call(HERE, Transact { ops: vec![delete] }).unwrap();
        assert_eq!(checksums(&scenario), left);
    }
}

#[test]
fn values_that_overlap_or_are_too_large_to_mend_are_refused() {
    for (second, why) in [
        ((9, 10, 2), Misuse::ContentsOverlap),
        ((0, 9, 1), Misuse::ContentsOverlap),
        ((0, 10, 2), Misuse::ContentsOverlap),
        ((10, BLOCK + 1, 2), Misuse::ContentBeyondBlock),
    ] {
        let (scenario, answer) = write(&[(0, 10, 1), second]);
        assert_eq!((answer, checksums(&scenario)), (Err(why.into()), vec![]));
    }
}
