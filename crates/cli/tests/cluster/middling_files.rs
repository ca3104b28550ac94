//! Files of 8 to 64 KiB, which go to the holders only if that spares the stores.

use crate::harness::Cluster;
use serde_json::json;

#[test]
fn a_tasks_middling_file_is_in_a_volume_only_where_separate_holders_take_it() {
    for (holders, in_volumes) in [("--holders=0", "/large"), ("--holders=3", "/large /middling")] {
        let cluster = Cluster::start(&[holders, "--partitions=1", "--workers=1"]);
        let file = |path, bytes: u32| json!({"path": path, "bytes": bytes});
        let tasks = [
            json!({"id": "first", "sim": {"writes": [file("/large", 70_000)]}}),
            json!({"id": "second", "after": ["first"], "sim": {"writes": [file("/small", 8192), file("/middling", 8193)]}}),
            json!({"id": "reader", "after": ["second"], "sim": {"reads": ["/small", "/middling"]}}),
        ];
        cluster.with_job("run", "job", tasks).ok();
        let query = "select string_agg(path, ' ' order by path) from blocks where volume is not null";
        assert_eq!(cluster.session().query(query), in_volumes);
    }
}
