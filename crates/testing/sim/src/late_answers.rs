//! A story of a partition that answers every call, but seconds late.

use crate::stories::{tell_with, with_tcp};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tablestack_client::network::{Connection, Network};
use tablestack_client::submit::{Pace, submit};
use tablestack_client::task::Owned;
use tablestack_client::{Client, Options};
use tablestack_protocol::frames::{Response, SURVEY_ID, Tell};
use tablestack_worker::{Host, Lease, Observer, Settings};
use tokio::time::sleep;

const DELAY: Duration = Duration::from_secs(3);

/// Notes whether a task has begun, and whether it has been held or stopped. A program would have been ended then.
#[derive(Default)]
struct Watch {
    has_started: AtomicBool,
    has_stopped: AtomicBool,
}

impl Observer for Watch {
    fn started(&self, _: &Lease) {
        self.has_started.store(true, Relaxed);
    }

    fn stopped(&self, _: &Lease) {
        self.has_stopped.store(true, Relaxed);
    }
}

/// Once the task has begun, stores answer only surveys at once.
struct Late(Arc<dyn Network>, Arc<Watch>);

impl Network for Late {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connecting, watch) = (self.0.connect(address), self.1.clone());
        let delay = move |response: io::Result<Response>| {
            let is_late = watch.has_started.load(Relaxed)
                && matches!(response, Ok(Response { tell: Tell::Answer { id, .. }, .. }) if id != SURVEY_ID);
            sleep(if is_late { DELAY } else { Duration::ZERO }).map(|()| response)
        };
        let wrap = |Connection { requests, responses }| Connection {
            requests,
            responses: responses.map(delay).buffer_unordered(1024).boxed(),
        };
        connecting.map(|connection| connection.map(wrap)).boxed()
    }
}

#[test]
fn a_task_runs_on_while_every_renewal_takes_three_seconds() {
    tell_with(with_tcp, async |sim, client| {
        let watch = Arc::<Watch>::default();
        let network = Arc::new(Late(sim.plug(sim.new_process()), watch.clone()));
        let options = Options { timeout: Duration::from_secs(30), seed: 1 };
        let late = Client::connect(network, &["1".into()], options).await.unwrap();
        let host = Host::new(late, Settings { observer: Some(watch.clone()), ..Settings::new("host", 1) });
        let _worker = Owned::spawn(async move { host.worker(0).run(std::future::pending()).await });
        let file = br#"{"id":"only","sim":{"sleep_ms":60000}}"#;
        submit(&client, "job", &file[..], Pace::default()).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(watch.has_started.load(Relaxed) && !watch.has_stopped.load(Relaxed));
    });
}
