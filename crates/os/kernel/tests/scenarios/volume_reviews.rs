//! What a holder learns from a review, and how large an answer gets.

use crate::holders::{Farm, content, placed};
use std::collections::BTreeSet;
use tablestack_protocol::holders::{Review, Verdict};
use tablestack_protocol::limits::REVIEW_FILES;
use tablestack_protocol::volumes::VolumeId;
use tablestack_protocol::{HolderId, PartitionId};

fn verdicts(farm: &Farm, holder: HolderId, revision: &mut u64) -> Vec<Verdict> {
    let reviewed = farm.changes(holder, *revision);
    assert!(!reviewed.missed_changes && !reviewed.has_more);
    *revision = reviewed.revision;
    reviewed.verdicts.into_iter().map(|(_, verdict)| verdict).collect()
}

#[test]
fn holders_hear_of_much_freed_space_at_once_and_of_a_little_within_seconds() {
    let mut farm = Farm::of(3);
    let volume = farm.open();
    for (name, offset, len) in [("little", 0, 1), ("much", 4096, 4096), ("last", 8192, 4096)] {
        farm.link(name, content([placed(volume, offset, len)])).unwrap();
    }
    farm.scenario.close_volume(volume);
    let (holder, revision) = (farm.holders(volume)[0], &mut 0);
    let mut listed = |farm: &Farm| match &verdicts(farm, holder, revision)[..] {
        [] => None,
        [Verdict::Closed(listing)] => Some(listing.blocks.len()),
        other => {
            assert_eq!(other, [Verdict::Delete]);
            Some(0)
        }
    };
    assert_eq!((listed(&farm), listed(&farm)), (Some(3), None));
    farm.delete("little");
    farm.wait(10);
    assert_eq!(listed(&farm), None);
    farm.wait(50);
    assert_eq!(listed(&farm), Some(2));
    farm.delete("much");
    farm.wait(10);
    assert_eq!(listed(&farm), Some(1));
    farm.delete("last");
    assert_eq!(listed(&farm), Some(0));

    farm.wait(700);
    assert!(farm.changes(holder, 1).missed_changes);
    assert_eq!(verdicts(&farm, holder, revision), []);
}

#[test]
fn a_name_that_the_owner_has_not_issued_is_never_deleted() {
    let mut farm = Farm::of(3);
    let volume = farm.closed_volume();
    let holder = farm.holders(volume)[0];
    for unknown in [
        VolumeId { serial: volume.serial + 1, ..volume },
        VolumeId { lock: volume.lock + 2, ..volume },
        VolumeId { lock: 0, serial: 0, ..volume },
        VolumeId { owner: PartitionId(2), ..volume },
    ] {
        assert_eq!(farm.verdict(holder, unknown), Verdict::Unknown);
    }
}

#[test]
fn an_empty_holder_learns_of_all_its_volumes_in_pages_and_then_hears_nothing() {
    let mut farm = Farm::of(3);
    let volumes = BTreeSet::from_iter((0..REVIEW_FILES + 10).map(|_| farm.closed_volume()));
    let (holder, mut files, mut from) = (farm.beating[0].identity.holder(), Vec::new(), 0);
    while from < u64::MAX {
        let page = farm.read(Review {
            holder,
            life: 0,
            changed_after: u64::MAX,
            serials: from..u64::MAX,
            files: Vec::new(),
        });
        assert!(page.verdicts.len() <= REVIEW_FILES);
        files
            .extend(page.verdicts.iter().map(|&(volume, _)| (volume, farm.listing(holder, volume).revision)));
        from = page.covered_below;
    }
    assert!(files.iter().map(|(volume, _)| volume).eq(&volumes));
    files.truncate(100);
    let again = farm.read(Review { holder, life: 0, changed_after: u64::MAX, serials: 0..101, files });
    assert_eq!((again.verdicts, again.covered_below), (vec![], 101));
}

#[test]
fn a_holder_without_the_file_hears_of_an_open_volume_even_before_that_has_a_block() {
    let mut farm = Farm::of(3);
    let (volume, holder) = (farm.open(), farm.beating[0].identity.holder());
    let review = Review { holder, life: 0, changed_after: u64::MAX, serials: 0..u64::MAX, files: Vec::new() };
    assert!(matches!(farm.read(review.clone()).verdicts[..], [(_, Verdict::Open { .. })]));
    farm.link("file", content([placed(volume, 0, 1)])).unwrap();
    assert!(matches!(farm.read(review).verdicts[..], [(_, Verdict::Open { .. })]));
}

#[test]
fn an_answer_ends_once_it_has_many_blocks() {
    let mut farm = Farm::of(3);
    for _ in 0..5 {
        let volume = farm.open();
        for at in 0..4096 {
            farm.link(&format!("{volume} {at}"), content([placed(volume, at * 4096, 1)])).unwrap();
        }
        farm.scenario.close_volume(volume);
    }
    let holder = farm.beating[0].identity.holder();
    let page = farm.read(Review {
        holder,
        life: 0,
        changed_after: u64::MAX,
        serials: 0..u64::MAX,
        files: Vec::new(),
    });
    assert_eq!((page.verdicts.len(), page.covered_below), (2, 3));
    let (mut changes, mut heard) = (farm.changes(holder, 0), BTreeSet::new());
    loop {
        assert!(changes.verdicts.len() <= 2);
        heard.extend(changes.verdicts.iter().map(|&(volume, _)| volume));
        if !changes.has_more {
            break;
        }
        changes = farm.changes(holder, changes.revision);
    }
    assert_eq!(heard.len(), 5);
}
