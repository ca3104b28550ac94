//! Linking blocks that a writer has sent to holders, and freeing them.

use crate::holders::{Farm, OWNER, beat, content, placed};
use crate::scenario::Call;
use tablestack_protocol::content::{BeginUpload, Content, NewContent};
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::holders::{Heartbeat, Verdict};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_LISTED_BLOCKS, UPLOAD_TICKS, VOLUME_BYTES};
use tablestack_protocol::procedure::Answer;
use tablestack_protocol::volumes::{
    LocateBlocks, NoteBlocks, Placed, Secret, TouchVolumes, VolumeId, VolumeMisuse,
};
use tablestack_protocol::{Misuse, PartitionId, Refusal, UploadId, codec};

const BLOCK: u32 = BLOCK_BYTES as u32;

impl Farm {
    fn begin(&mut self, size: u64) -> Result<UploadId, Refusal> {
        Ok(codec::decode(&self.scenario.call(OWNER, BeginUpload { size })?).unwrap())
    }

    fn note(&mut self, upload: UploadId, blocks: impl IntoIterator<Item = (u64, Placed)>) -> Answer {
        self.scenario.call(OWNER, NoteBlocks { upload, blocks: blocks.into_iter().collect() })
    }

    fn blocks(&self) -> usize {
        self.owner().content.blocks.len()
    }
}

#[test]
fn a_file_is_linked_with_a_hint_and_its_blocks_can_be_located() {
    let mut farm = Farm::of(6);
    let (one, other) = (farm.open(), farm.open());
    let blocks = [placed(one, 8192, BLOCK), placed(other, 0, 5)];
    farm.link("file", content(blocks)).unwrap();

    let os: &tablestack_kernel::Os = farm.owner().tables();
    let node = os.files.names.entries().iter().find(|(key, _)| key.name == "file").unwrap().1.clone();
    let Some(Content::Large(striped)) = node.content else { panic!("it is small") };
    let hint = striped.hint.clone().unwrap();
    assert_eq!(
        (striped.size, hint.place, hint.holders),
        (u64::from(BLOCK) + 5, blocks[0].place, farm.holders(one))
    );
    let located = farm.read(LocateBlocks { upload: striped.upload, from: 0, limit: 10 });
    assert_eq!(located.blocks, [(0, blocks[0].place), (1, blocks[1].place)]);
    assert_eq!(located.holders_of(other), farm.holders(other));
    assert!(farm.holders(other).iter().all(|&holder| located.sites.iter().any(|site| site.holder == holder)));

    farm.delete("file");
    assert_eq!(farm.read(LocateBlocks { upload: striped.upload, from: 0, limit: 10 }).blocks, []);
    farm.scenario.assert_empty();
}

#[test]
fn a_bad_offer_links_nothing() {
    let mut farm = Farm::of(3);
    let (volume, closed) = (farm.open(), farm.closed_volume());
    farm.link("old", content([placed(volume, 4096, 5000)])).unwrap();
    let (good, expired) = (placed(volume, 2 * BLOCK, BLOCK), Refusal::UploadExpired);
    let cases = [
        (vec![placed(closed, 4096, 1)], expired.clone()),
        (vec![placed(VolumeId { serial: 99, ..volume }, 0, 1)], expired.clone()),
        (vec![placed(volume, 0, 4097)], expired.clone()),
        (vec![placed(volume, 8192, 1)], expired.clone()),
        (vec![good, placed(volume, 2 * BLOCK + 4096, 1)], expired),
        (vec![placed(VolumeId { owner: PartitionId(0), ..volume }, 0, 1)], VolumeMisuse::NotItsOwner.into()),
        (vec![Placed { secret: Secret(8), ..good }], VolumeMisuse::WrongSecret.into()),
        (vec![placed(volume, 1, 1)], VolumeMisuse::BadSpan.into()),
        (vec![placed(volume, 0, 0)], VolumeMisuse::BadSpan.into()),
        (vec![placed(volume, BLOCK, BLOCK + 1)], VolumeMisuse::BadSpan.into()),
        (vec![placed(volume, VOLUME_BYTES, 1)], VolumeMisuse::BadSpan.into()),
        (vec![placed(volume, 0, 1), good], VolumeMisuse::Incomplete.into()),
    ];
    for (blocks, refusal) in cases {
        let write =
            |name: &str, content| FileOp::Write { path: name.parse().unwrap(), content, replace: false };
        let ops =
            vec![write("/good", content([placed(volume, 8 * BLOCK, 1)])), write("/bad", content(blocks))];
        assert_eq!(farm.scenario.call(OWNER, Transact { ops }), Err(refusal));
        assert_eq!(farm.blocks(), 2);
    }
    let too_many = farm.link("long", content(vec![good; MAX_LISTED_BLOCKS + 1]));
    assert!(matches!(too_many, Err(Refusal::TooLarge(_))));
    let stranger = TouchVolumes { touch: Vec::new(), close: vec![(volume, Secret(8))] };
    assert_eq!(farm.scenario.call(OWNER, stranger), Err(VolumeMisuse::WrongSecret.into()));
    farm.link("new", content([good, placed(volume, 0, 4096)])).unwrap();
    farm.owner().check().unwrap();
}

#[test]
fn a_block_that_was_freed_cannot_be_linked_again() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    farm.link("taken", NewContent::Empty).unwrap();
    let block = placed(volume, 0, 100);
    farm.link("taken", content([block])).unwrap_err();
    let verdict = farm.verdict(farm.holders(volume)[0], volume);
    assert!(matches!(verdict, Verdict::Open { freed, .. } if freed == [block.place.span]));
    assert_eq!(farm.link("free", content([block])), Err(Refusal::UploadExpired));
}

#[test]
fn a_volume_stays_open_only_while_it_is_touched() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    for _ in 0..3 {
        farm.wait(UPLOAD_TICKS - 20);
        assert!(farm.touch(volume));
    }
    farm.link("early", content([placed(volume, 0, 1)])).unwrap();
    farm.wait(UPLOAD_TICKS + 20);
    assert!(!farm.touch(volume));
    assert_eq!(farm.link("late", content([placed(volume, 4096, 1)])), Err(Refusal::UploadExpired));
    assert_eq!(farm.listing(farm.holders(volume)[0], volume).blocks, [placed(volume, 0, 1).place.span]);
}

#[test]
fn an_upload_is_linked_only_with_all_its_blocks_and_outlives_their_volumes_closing() {
    let mut farm = Farm::of(3);
    let (volume, upload) = (farm.open(), farm.begin(0).unwrap());
    let blocks = [placed(volume, 0, BLOCK), placed(volume, BLOCK, BLOCK), placed(volume, 2 * BLOCK, 9)];
    let size = u64::from(2 * BLOCK + 9);
    farm.note(upload, [(0, blocks[0]), (2, blocks[2])]).unwrap();
    for size in [0, size - u64::from(BLOCK), size] {
        assert_eq!(
            farm.link("file", NewContent::Uploaded { upload, size }),
            Err(VolumeMisuse::Incomplete.into())
        );
    }
    assert_eq!(farm.note(upload, [(0, blocks[1])]), Err(Misuse::BlockChanged.into()));
    assert_eq!(farm.note(upload, [(1, blocks[0])]), Err(Refusal::UploadExpired));
    assert_eq!(farm.note(upload, [(u64::MAX, blocks[1])]), Err(VolumeMisuse::BadSpan.into()));
    farm.note(upload, [(1, blocks[1])]).unwrap();
    farm.scenario.close_volume(volume);
    farm.note(upload, (0..).zip(blocks)).unwrap();
    farm.link("file", NewContent::Uploaded { upload, size }).unwrap();
    farm.wait(2 * UPLOAD_TICKS);
    assert_eq!(farm.blocks(), 3);
}

#[test]
fn no_block_joins_an_upload_before_its_beginning_or_after_its_link() {
    let mut farm = Farm::of(3);
    let (volume, upload) = (farm.open(), UploadId::new(PartitionId(OWNER as u16), 1));
    assert_eq!(farm.note(upload, [(7, placed(volume, 0, 1))]), Err(Refusal::UploadExpired));
    assert_eq!(farm.begin(0), Ok(upload));
    farm.note(upload, [(0, placed(volume, 0, 1))]).unwrap();
    farm.link("file", NewContent::Uploaded { upload, size: 1 }).unwrap();
    assert_eq!(farm.note(upload, [(1, placed(volume, 4096, 1))]), Err(Refusal::UploadExpired));
    farm.delete("file");
    assert_eq!(farm.note(upload, [(0, placed(volume, 0, 1))]), Err(Refusal::UploadExpired));
    farm.scenario.assert_empty();
}

#[test]
fn a_long_upload_that_is_abandoned_is_freed_over_several_entries() {
    let mut farm = Farm::of(3);
    let upload = farm.begin(0).unwrap();
    for first in (0..10).map(|batch| batch * 4096) {
        let volume = farm.open();
        farm.note(upload, (0..4096).map(|at| (first + u64::from(at), placed(volume, at * 4096, 1)))).unwrap();
    }
    farm.wait(UPLOAD_TICKS);
    let header = tablestack_engine::Header { ticks: 1, ..*farm.owner().header() };
    farm.scenario.entry_with(OWNER, header, None::<Call>);
    assert!((1..40960).contains(&farm.blocks()));
    farm.scenario.assert_empty();
}

#[test]
fn an_upload_that_cannot_fit_is_refused_at_its_beginning() {
    let small = |number| Heartbeat { disk_bytes: 100 << 20, room_bytes: 10 << 20, ..beat(number, number) };
    let mut farm = Farm::new((0..6).map(small));
    farm.begin(20 << 20).unwrap();
    assert!(matches!(farm.begin(21 << 20), Err(Refusal::Full(_))));
    assert!(matches!(farm.begin(201 << 20), Err(Refusal::TooLarge(_))));
}

#[test]
fn an_extension_keeps_the_whole_blocks_and_frees_the_short_one() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    let block = |number, len| placed(volume, number * BLOCK, len);
    farm.link("file", content([block(0, BLOCK), block(1, 5)])).unwrap();
    let mut extend = |tails: &[&[Placed]]| {
        let step =
            |tail: &&[_]| FileOp::Extend { path: "/file".parse().unwrap(), content: content(tail.to_vec()) };
        farm.scenario.call(OWNER, Transact { ops: tails.iter().map(step).collect() })
    };
    let refused = Err(FileError::NotExtensible("/file".into()).into());
    assert_eq!(extend(&[&[block(2, 5)]]), refused, "an old reader could not tell this block from its own");
    assert_eq!(extend(&[&[block(3, 6)], &[block(4, 7)]]), refused);
    extend(&[&[block(5, BLOCK)]]).unwrap();
    extend(&[&[block(6, BLOCK), block(7, 1)]]).unwrap();

    let upload = UploadId::new(PartitionId(OWNER as u16), 1);
    let kept = [block(0, BLOCK), block(5, BLOCK), block(6, BLOCK), block(7, 1)].map(|it| it.place);
    assert_eq!(
        farm.read(LocateBlocks { upload, from: 0, limit: 10 }).blocks,
        Vec::from_iter((0..).zip(kept))
    );
    assert_eq!(farm.blocks(), 4);
    farm.owner().check().unwrap();
    farm.delete("file");
    farm.scenario.assert_empty();
}

#[test]
fn a_copy_shares_blocks_until_its_last_name_goes_and_is_never_extended() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    let block = |number, len| placed(volume, number * BLOCK, len);
    farm.link("file", content([block(0, BLOCK), block(1, 5)])).unwrap();
    let path = |name: &str| format!("/{name}").parse().unwrap();
    let copy = |from, to| FileOp::Copy { from: path(from), to: path(to), replace: true };
    let extend = |number| FileOp::Extend { path: path("file"), content: content([block(number, 6)]) };
    let mut run = |ops: Vec<FileOp>| farm.scenario.call(OWNER, Transact { ops }).map(drop);
    let refused = Err(FileError::NotExtensible("/file".into()).into());
    assert_eq!(run(vec![copy("file", "one"), extend(2)]), refused);
    assert_eq!(run(vec![extend(3), copy("file", "one")]), Err(FileError::Changed("/file".into()).into()));
    run(vec![copy("file", "one"), copy("one", "two"), copy("two", "two")]).unwrap();
    assert_eq!(run(vec![extend(4)]), refused);
    for name in ["file", "two", "one"] {
        assert_eq!(farm.blocks(), 2);
        farm.delete(name);
    }
    farm.scenario.assert_empty();
}
