//! What must hold of names across partitions, whatever is on its way between them.

use crate::asks::Kernel;
use tablestack_engine::Database;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::Node;

/// There is a database for each partition, in order.
pub fn check(databases: &[&Database]) {
    for files in databases.iter().map(|database| &database.os().files) {
        files.names.entries().iter().for_each(|(_, node)| check_bytes_are_kept(node, databases));
        files.foreign_nodes().for_each(|(_, node)| check_bytes_are_kept(node, databases));
        for (key, loan) in files.names.loans().iter() {
            let Some(held) = loan.held().filter(|held| !held.exclusive) else { continue };
            if let Some(at_home) = databases[usize::from(loan.lender.0)].os().files.names.entries().get(key) {
                assert_eq!(held.node.as_ref(), Some(at_home), "a shared loan of {key:?} is stale");
            }
        }
    }
}

fn check_bytes_are_kept(node: &Node, databases: &[&Database]) {
    if let Some(Content::Small { partition, extent }) = &node.content {
        let holder = databases[usize::from(partition.0)].content.extent_at(extent.address);
        assert!(holder.is_some(), "the bytes of {node:?} have been freed");
    }
}
