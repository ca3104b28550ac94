//! Pushing a service's news to its subscribers, over the connection of each one's last call.
//!
//! The service may enclose small content that was written a moment ago, which saves the subscriber a round trip.

use super::blob_log::BlobLog;
use crate::ConnectionId;
use crate::context::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::frames::Tell;
use tablestack_wire::limits::SUBSCRIPTION;
use tablestack_wire::procedure::Subscriber;

#[derive(Default)]
pub(super) struct Routes {
    /// Each subscriber's connection, and when it was last used.
    routes: BTreeMap<Subscriber, (ConnectionId, Duration)>,
    swept_at: Duration,
}

impl Routes {
    pub fn set(&mut self, cx: &Context, subscriber: Subscriber, connection: ConnectionId) {
        self.routes.insert(subscriber, (connection, cx.now));
    }

    pub fn forget(&mut self, subscriber: Subscriber) {
        self.routes.remove(&subscriber);
    }

    pub fn connection_closed(&mut self, closed: ConnectionId) {
        self.routes.retain(|_, (connection, _)| *connection != closed);
    }

    pub fn poll(&mut self, cx: &Context) {
        if cx.beat && cx.since(self.swept_at) > SUBSCRIPTION {
            self.routes.retain(|_, (_, used_at)| cx.since(*used_at) < SUBSCRIPTION);
            self.swept_at = cx.now;
        }
    }

    pub fn push(
        &mut self,
        cx: &mut Context,
        database: &Database,
        blob_log: &BlobLog,
        notices: Vec<(Subscriber, u64)>,
    ) {
        for (subscriber, from) in notices {
            // Without a connection the news is lost, and the subscriber will ask for it again.
            let Some((connection, used_at)) = self.routes.get_mut(&subscriber) else { continue };
            *used_at = cx.now;
            for news in database.pushes(subscriber, from, &|content| blob_log.recall(content)) {
                cx.tell(*connection, Tell::Push(news));
            }
        }
    }
}
