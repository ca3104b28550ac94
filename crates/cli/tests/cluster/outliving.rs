//! Clients that run on while a backup is restored into their cluster.

use crate::harness::{Cluster, DEADLINE};
use std::time::Duration;
use tablestack_protocol::PartitionId;
use tablestack_protocol::jobs::ListJobs;

#[test]
fn a_client_that_has_read_is_shut_out_and_one_that_only_waits_gets_the_restored_mail() {
    let [new, lender] =
        ["--partitions=64", "--partitions=1"].map(|it| Cluster::start(&["--stores=1", "--workers=0", it]));
    // `init` spreads names over only some of its partitions.
    let (old, address) = (Cluster::unstarted(), format!("127.0.0.1:{}", lender.node("store-1").ports[0]));
    lender.kill_all();
    old.run(&["init", "--dir", &old.path(""), "--store", &address]).ok();
    assert!(old.store_on(1, "data").arg("--bootstrap").output().unwrap().status.success());
    let _store = old.start_store_on(1, "data");
    let names = Vec::from_iter((0..6).map(|number| format!("box{number}")));
    names.iter().for_each(|name| drop(old.run(&["mail", "send", name, "saved"]).ok()));
    old.take_backup();
    let access = new.access("access.toml");
    new.with_client(async |reader| {
        let idle = tablestack::global::connect(&access, DEADLINE).await?;
        let (before, mailboxes) = (idle.map(), Vec::from_iter(names.iter().map(|name| idle.mailbox(name))));
        reader.read(PartitionId::MAP, ListJobs { after: None }).await?;
        new.restore_from(&old).ok();
        for delivery in futures::future::try_join_all(mailboxes.iter().map(|it| it.receive(1))).await? {
            assert_eq!(delivery.letters[0].body, "saved");
        }
        assert!(names.iter().any(|name| before.home_of(name) != idle.map().home_of(name)));
        let reader = reader.with_timeout(Duration::from_secs(3));
        assert!(reader.read(PartitionId::MAP, ListJobs { after: None }).await.unwrap_err().is_unavailable());
        Ok(())
    });
}
