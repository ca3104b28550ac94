//! Separate holders that die, stop, lose touch, or come back with less than they had.

use anyhow::Result;
use rand::Rng;
use rustix::process::Signal;

use super::Harm;
use crate::cluster::CLIENTS;
use crate::cluster::disk::Disk;
use crate::cluster::node::{Dial, Node};
use crate::trial::sleep_ms;

/// A holder is silent after 7 s, and is then dead too, by its flags. Until then `status` cannot know that it has gone.
const NOTICED_MS: u64 = 9000;
/// By then a holder that has started has said that it is checking its disk, which `status` waits for.
const HEARD_MS: u64 = 2500;

impl<'a> Harm<'a> {
    fn draw_holder(&mut self) -> (&'a Node, &'a Disk) {
        let (holder, disk) = &self.cluster.holders[self.random.random_range(0..self.cluster.holders.len())];
        (holder, disk)
    }

    pub(super) async fn stall_holder(&mut self) -> Result<()> {
        let (holder, _) = self.draw_holder();
        match self.random.random_range(0..5) {
            0 => holder.kill().await,
            1 => holder.signal(Signal::STOP),
            2 => holder.set(Dial::SyncMicroseconds, 600_000)?,
            3 => self.cluster.network.slow_down(holder.host),
            _ => {
                let others = self.cluster.nodes().map(|node| node.host).filter(|&host| host != holder.host);
                others.chain([CLIENTS]).for_each(|host| self.cluster.network.cut(holder.host, host));
            }
        }
        self.last().await;
        self.cluster.network.heal();
        holder.set(Dial::SyncMicroseconds, 0)?;
        holder.signal(Signal::CONT);
        holder.start()
    }

    /// It stays away until its volumes are being copied elsewhere, and then returns with its disk or an empty one.
    pub(super) async fn lose_holder(&mut self) -> Result<()> {
        let (holder, disk) = self.draw_holder();
        holder.kill().await;
        if self.random.random() {
            disk.wipe()?;
        }
        sleep_ms(NOTICED_MS + self.random.random_range(0..2000)).await;
        restart(holder).await
    }

    pub(super) async fn spoil_holder(&mut self) -> Result<()> {
        let (holder, disk) = self.draw_holder();
        if self.random.random() {
            holder.pause().await?;
            sleep_ms(100).await;
            disk.back_up().await?;
            holder.signal(Signal::CONT);
            self.last().await;
            holder.kill().await;
            disk.restore().await?;
        } else {
            holder.kill().await;
            holder.note(&disk.damage("volumes/", &mut self.random)?);
        }
        restart(holder).await
    }

    /// A holder may end over a disk that fails.
    pub(super) async fn break_holders_disk(&mut self) -> Result<()> {
        let (holder, _) = self.draw_holder();
        let dial = if self.random.random() { Dial::DiskFull } else { Dial::SyncFails };
        self.turn(holder, dial, 1).await?;
        sleep_ms(500).await;
        holder.ended();
        restart(holder).await
    }
}

async fn restart(holder: &Node) -> Result<()> {
    holder.start()?;
    sleep_ms(HEARD_MS).await;
    Ok(())
}
