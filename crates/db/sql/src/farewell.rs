//! A store that stops on purpose says so first. A bare hang-up means a death, after which no long statement is repeated.

use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a stop waits for those who are slow to listen.
const SAID_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Farewell(watch::Sender<bool>);

/// A stop waits until this is dropped.
pub struct Duty(watch::Receiver<bool>);

impl Farewell {
    pub fn duty(&self) -> Duty {
        Duty(self.0.subscribe())
    }

    pub async fn say(&self) {
        self.0.send_replace(true);
        let _ = timeout(SAID_WITHIN, self.0.closed()).await;
    }
}

impl Duty {
    pub async fn is_due(&mut self) -> bool {
        self.0.wait_for(|&is_stopping| is_stopping).await.is_ok()
    }
}
