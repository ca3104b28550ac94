//! A bulk partition of format 11 is upgraded while its map is out of date, and the news of a link is still on its way.

use crate::scenario::{Kernel, MAP, Scenario};
use serde::Serialize;
use tablestack_engine::{Database, Header};
use tablestack_format11::protocol::files::{FileOp, Transact};
use tablestack_format11::wire::content::{BeginUpload, NewContent, PutBlock};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, Extent};
use tablestack_protocol::procedure::{CallId, Procedure, ProcedureId};
use tablestack_protocol::volumes::{LocateBlocks, Located};
use tablestack_protocol::{
    Format, HolderId, NodeId, PartitionId, Refusal, Time, UploadId, builtin, codec, files,
};

const WORK: usize = 1;
const BULK: usize = 2;
const BEGIN_UPLOAD: ProcedureId = ProcedureId { service: builtin::BUILTIN, number: 4 };
const PUT_BLOCK: ProcedureId = ProcedureId { service: builtin::BUILTIN, number: 6 };
const LEN: u32 = 70_001;

fn run_old(database: &mut Database, procedure: ProcedureId, call: impl Serialize, blob: Option<Extent>) {
    let id = (procedure.service != builtin::BUILTIN).then_some(CallId { at: Time(0), nonce: 1 });
    let invocation = Format::OLDEST.during(|| codec::encode(&(id, procedure, call)));
    database.begin(Header { format: Format::OLDEST, ..*database.header() });
    database.calls([(&invocation[..], blob)]);
    database.finish();
}

#[test]
fn a_linked_upload_stays_with_the_present_replicas_and_an_unlinked_one_is_freed() {
    let stores = Vec::from_iter((1..=2).map(|node| Store::new(NodeId(node), "nowhere", "")));
    let (old_map, bulk) = (ClusterMap::bootstrap(stores, 1, 1, 1), PartitionId(BULK as u16));
    let mut map = old_map.clone();
    let moved_to = NodeId(3 - old_map.partitions[&bulk].replicas[0].0);
    map.partitions.get_mut(&bulk).unwrap().replicas = vec![moved_to];
    let mut scenario = Scenario::new(2);
    let maps = (0..).zip([map, old_map.clone(), old_map]);
    scenario.databases = maps.map(|(id, map)| Database::new(&OS, PartitionId(id), map)).collect();

    let [linked, unlinked] = [1, 2].map(|serial| {
        let upload = UploadId::new(PartitionId(WORK as u16), serial);
        run_old(&mut scenario.databases[WORK], BEGIN_UPLOAD, BeginUpload { stripes: vec![bulk] }, None);
        let address = Address { offset: serial as u32 * LEN, ..Address::default() };
        let (put, blob) =
            (PutBlock { upload, block: 0, checksum: 7 }, Extent { address, len: LEN, checksum: 7 });
        run_old(&mut scenario.databases[BULK], PUT_BLOCK, put, Some(blob));
        upload
    });
    let content = NewContent::Uploaded { upload: linked, size: LEN.into() };
    let path = codec::decode(&codec::encode(&"/file")).unwrap();
    let link = Transact { ops: vec![FileOp::Write { path, content, replace: false }] };
    run_old(&mut scenario.databases[WORK], files::Transact::SIGNATURE.id, link, None);
    assert_eq!(scenario.databases[BULK].content.extents().count(), 0, "the store has no bytes to check");

    for at in [BULK, WORK, MAP] {
        let header = Header { format: Format::CURRENT, ticks: 1, ..*scenario.databases[at].header() };
        scenario.entry_with(at, header, None::<crate::scenario::Call>);
    }
    let locate = |scenario: &Scenario, upload| {
        let answer = scenario.databases[BULK].ask(&LocateBlocks { upload, from: 0, limit: 9 });
        answer.map(|answer| codec::decode::<Located>(&answer).unwrap())
    };
    scenario.settle(&[WORK, BULK]);
    assert_eq!(locate(&scenario, linked), Err(Refusal::Busy), "without holders it would seem lost");
    assert_eq!(scenario.databases[BULK].protection(None).with_lost_blocks, 0);

    scenario.settle(&[MAP, WORK, BULK]);
    let located = locate(&scenario, linked).unwrap();
    let [(0, place)] = located.blocks[..] else { panic!("{located:?}") };
    assert_eq!((place.span.offset, place.span.len), (LEN, LEN));
    assert_eq!(located.holders_of(place.volume), [HolderId::of_store(moved_to)]);
    assert_eq!(locate(&scenario, unlinked).unwrap().blocks, []);
    scenario.databases[BULK].check().unwrap();
}
