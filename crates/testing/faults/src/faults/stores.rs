//! Stores that die, stop or lose touch.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::Rng;
use rustix::process::Signal;

use super::Harm;
use crate::cluster::CLIENTS;
use crate::cluster::node::Node;
use crate::record::What;
use crate::trial::sleep_ms;

impl Harm<'_> {
    pub(super) async fn kill_stores(&mut self, count: usize) -> Result<()> {
        join_all((0..count).map(|place| self.store(place).kill())).await;
        self.last().await;
        (0..count).try_for_each(|place| self.store(place).start())
    }

    pub(super) async fn kill_everything(&mut self) -> Result<()> {
        self.trial.kill_submitters.notify_waiters();
        self.cluster.kill_all().await;
        sleep_ms(self.random.random_range(0..1500)).await;
        self.cluster.nodes().try_for_each(Node::start)
    }

    pub(super) async fn rolling_restart(&mut self) -> Result<()> {
        for store in &self.cluster.stores {
            store.stop().await?;
            store.start()?;
            ensure!(
                super::recover(self.trial).await?,
                "the cluster did not recover from a restart of {}",
                store.name
            );
        }
        Ok(())
    }

    pub(super) async fn pause_leader(&mut self) {
        self.store(0).signal(Signal::STOP);
        self.last().await;
        self.store(0).signal(Signal::CONT);
    }

    /// Cuts a store off from the other stores, and from these hosts.
    pub(super) async fn isolate(&mut self, place: usize, hosts: &[Ipv4Addr]) {
        self.cut_off(place, hosts);
        let began = self.trial.recorder.now();
        self.last().await;
        self.trial.recorder.add(began, What::Isolated { store: self.index(place) });
        self.cluster.network.heal();
    }

    pub(super) fn cut_off(&self, place: usize, hosts: &[Ipv4Addr]) {
        let victim = self.store(place).host;
        let stores = self.cluster.stores.iter().map(|store| store.host).filter(|&host| host != victim);
        stores.chain(hosts.iter().copied()).for_each(|host| self.cluster.network.cut(victim, host));
    }

    pub(super) async fn unplug_leader(&mut self) {
        let hosts: Vec<_> = self.cluster.workers.iter().map(|worker| worker.host).chain([CLIENTS]).collect();
        self.isolate(0, &hosts).await;
    }

    /// The leader is deaf to the other stores, or they to it.
    pub(super) async fn cut_one_way(&mut self) {
        let (leader, deaf) = (self.store(0).host, self.random.random());
        for place in 1..self.cluster.stores.len() {
            let other = self.store(place).host;
            let (from, to) = if deaf { (other, leader) } else { (leader, other) };
            self.cluster.network.cut_one_way(from, to);
        }
        self.last().await;
        self.cluster.network.heal();
    }

    pub(super) async fn cut_partly(&mut self) {
        self.cluster.network.cut(self.store(0).host, self.store(1).host);
        self.last().await;
        self.cluster.network.heal();
    }

    pub(super) async fn slow_network(&mut self) {
        self.cluster.network.slow_down(self.store(0).host);
        self.last().await;
        self.cluster.network.heal();
    }
}
