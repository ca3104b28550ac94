//! The planner: which replicas move where, and who should lead. It is a pure function of the map.
//!
//! A replica moves in three steps, each of which waits for a [`MoveReport`] from the partition's leader:
//!
//! 1. the new store becomes a *learner*, which is sent everything and counts for nothing;
//! 2. once it has caught up it becomes a voter, in a new configuration that is [joint](crate::quorums);
//! 3. once that configuration has settled, the old voter is dropped, in another.
//!
//! No configuration begins before the last has settled. These are Raft's changes of membership, except that the
//! configuration is kept in the map, and not in the partition's log.
//!
//! A partition with too few or too many voters is [resized](crate::cluster::Resize) in much the same steps.
//!
//! Repairs come before balance. A partition's replicas are kept apart first by zone and then by host,
//! and only then are the stores' loads evened out. Every move for balance makes one of these strictly
//! better and none before it worse, so the planner comes to rest.

use crate::cluster::{ClusterMap, Health, Move, Partition, PartitionKind, Resize, Store, StoreState};
use crate::membership::MoveReport;
use crate::planted::Bug;
use crate::{Format, NodeId, PartitionId};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The most replicas that one store receives at once, and that it sends. This bounds the rate of healing.
pub const MOVES_AT_A_STORE: usize = 2;
/// From format 14 on, a store receives this many at once of the replicas that a store which is not up has had.
pub const REBUILDS_AT_A_STORE: usize = 8;

/// Each sort of partition is balanced by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sort {
    /// It fills cores and memory.
    InUse,
    /// It fills disks.
    Bulk,
    Spare,
}

impl Sort {
    pub(crate) fn of(id: PartitionId, partition: &Partition, most_in_use: usize) -> Sort {
        match partition.kind {
            PartitionKind::Bulk => Sort::Bulk,
            _ if usize::from(id.0) > most_in_use => Sort::Spare,
            _ => Sort::InUse,
        }
    }
}

type Tally = BTreeMap<(Sort, NodeId), usize>;

impl ClusterMap {
    /// Takes the next step of a partition's move, or else of an [excuse](crate::excuses), if the report allows it. Returns whether it did.
    pub fn advance(&mut self, report: MoveReport) -> bool {
        let Some(mut partition) = self.partitions.get(&report.partition).cloned() else { return false };
        if partition.configuration != report.configuration {
            return false;
        }
        (partition.settled, partition.accepts_loss) = (true, false);
        match partition.moving {
            Some(Move { from, to, .. })
                if partition.learner() == Some(to) && report.caught_up == Some(to) =>
            {
                // The newcomer takes the rank of the one that it replaces, which goes last.
                let last = partition.replicas.len();
                let rank = partition.replicas.iter().position(|&node| Some(node) == from).unwrap_or(last);
                partition.replicas.push(to);
                partition.replicas.swap(rank, last);
                // For a moment after a raise, entries still run and are saved in the format before it.
                let is_joint = Format::in_force().min(self.format()).has::<14>()
                    && !Bug::MoveWithOneMajority.is_planted();
                partition.moving = from.map(|_| Move { from, to, is_joint });
                partition.begin_configuration();
            }
            Some(Move { from: Some(from), to, .. }) if partition.learner().is_none() => {
                let turns_back = !self.is_up(to) && self.is_up(from);
                let dropped = if turns_back { to } else { from };
                // A leader that is to be dropped transfers its leadership first, so that nobody has to wait for an
                // election.
                if dropped != report.leader {
                    partition.moving = None;
                    partition.drop_voter(dropped);
                }
            }
            _ => partition.advance_resize(&report),
        }
        if let Some(node) = report.returned.filter(|_| partition.settled) {
            partition.recall(node);
        }
        // A store that only this leader cannot hear may be needed by the next.
        if let Some(node) = report.absent.filter(|&node| partition.settled && !self.is_up(node)) {
            partition.excuse(node);
        }
        self.partitions.insert(report.partition, partition.clone()) != Some(partition)
    }

    /// Gives up the moves that cannot end, and begins those that are due and for which there is room.
    pub fn plan(&mut self) {
        let ids: Vec<PartitionId> = self.partitions.keys().copied().collect();
        ids.iter().for_each(|&id| self.drop_hopeless(id));
        let mut planner = Planner::new(self);
        // Partitions with the fewest living replicas are the nearest to being lost.
        let mut idle: Vec<_> = self.partitions.iter().filter(|(_, it)| it.is_at_rest()).collect();
        idle.sort_by_key(|(_, it)| it.replicas.iter().filter(|&&node| self.is_up(node)).count());
        let (needy, sound): (Vec<_>, Vec<_>) = idle.into_iter().partition(|(_, it)| planner.needs_repair(it));
        let sort = |id, partition| Sort::of(id, partition, self.most_in_use());
        let (mut moves, mut resizes) = (Vec::new(), Vec::new());
        for (&id, it) in needy {
            match planner.resize(sort(id, it), it) {
                Some(planned) => resizes.push((id, planned)),
                None => moves.extend(planner.repair(sort(id, it), it).map(|planned| (id, planned))),
            }
        }
        // A store that has only just fallen silent will probably be back, and want its share.
        let is_silent = |it: &Store| it.health == Health::Silent && it.state == StoreState::Active;
        let silent =
            Vec::from_iter(self.stores.iter().filter(|(_, it)| is_silent(it)).map(|(&node, _)| node));
        if silent.is_empty() {
            moves
                .extend(sound.iter().filter_map(|&(&id, it)| Some((id, planner.balance(sort(id, it), it)?))));
        }
        for (id, planned) in moves {
            self.partitions.entry(id).and_modify(|partition| partition.moving = Some(planned));
        }
        for (id, planned) in resizes {
            self.partitions.entry(id).and_modify(|partition| partition.resizing = Some(planned));
        }
        // A leadership is cheap to move, so it waits only until such a store is excused.
        let is_excused = |node| self.partitions.values().any(|it| it.excused.contains_key(node));
        if silent.iter().all(|node| self.format().has::<15>() && is_excused(node)) {
            let even_out =
                if self.format().has::<14>() { Self::level_leaders } else { Self::balance_leaders };
            while even_out(self) {}
            while self.balance_transferees() {}
        }
    }

    /// Plans and makes all moves at once, for a map whose partitions hold nothing yet.
    pub(crate) fn arrange(&mut self) {
        loop {
            self.plan();
            if self.is_at_rest() {
                return;
            }
            for partition in self.partitions.values_mut() {
                if let Some(Move { from, to, .. }) = partition.moving.take() {
                    partition
                        .replicas
                        .iter_mut()
                        .filter(|node| Some(**node) == from)
                        .for_each(|node| *node = to);
                }
            }
        }
    }

    fn drop_hopeless(&mut self, id: PartitionId) {
        let mut partition = self.partitions[&id].clone();
        let is_removed = |node| self.stores.get(&node).is_none_or(|it| it.state == StoreState::Removed);
        let is_shrinking = partition.awaited().next().is_some() && partition.learner().is_none();
        if partition.learners().any(|learner| !self.takes(learner, &partition))
            || is_shrinking && !self.may_shrink_to(&partition, &partition.destination())
        {
            (partition.moving, partition.resizing) = (None, None);
            // The learner's store will drop its replica, so no report on that replica may count for a later move.
            partition.begin_configuration();
        }
        // A removed store never answers again, and a recovering replica would wait for its recovery response.
        if let Some(&removed) = partition.replicas.iter().find(|&&node| is_removed(node))
            && partition.is_at_rest()
            && partition.can_commit_with(|node| self.is_up(node))
        {
            partition.drop_voter(removed);
        }
        self.partitions.insert(id, partition);
    }

    fn may_shrink_to(&self, partition: &Partition, staying: &[NodeId]) -> bool {
        staying.len() >= self.copies.into()
            && staying.iter().all(|node| self.is_up(*node) && !partition.excused.contains_key(node))
    }

    /// Before format 14: changes each partition's preferred leader, where another of its voters leads at least two partitions fewer.
    fn balance_leaders(&mut self) -> bool {
        let (mut leads, in_use) = (Tally::new(), self.most_in_use());
        for (&id, partition) in &self.partitions {
            *leads.entry((Sort::of(id, partition, in_use), partition.destination()[0])).or_default() += 1;
        }
        let willing: Vec<_> = self.stores.keys().copied().filter(|&node| self.takes_replicas(node)).collect();
        let mut changed = false;
        for (&id, partition) in self.partitions.iter_mut().filter(|(_, it)| !it.is_changing()) {
            let (sort, first) = (Sort::of(id, partition, in_use), partition.replicas[0]);
            let count = |node| leads.get(&(sort, node)).copied().unwrap_or(0);
            let others =
                partition.replicas.iter().copied().enumerate().filter(|(_, it)| willing.contains(it));
            if let Some((rank, best)) = others.min_by_key(|&(_, node)| count(node))
                && (!willing.contains(&first) || count(first) > count(best) + 1)
            {
                partition.replicas.swap(0, rank);
                leads.entry((sort, first)).and_modify(|count| *count -= 1);
                *leads.entry((sort, best)).or_default() += 1;
                changed = true;
            }
        }
        changed
    }

    /// Evens out who is second in line after each store, so that no one store gets all that another led.
    fn balance_transferees(&mut self) -> bool {
        let in_use = self.most_in_use();
        let key = |id, partition: &Partition, rank: usize| {
            (Sort::of(id, partition, in_use), partition.replicas[0], partition.replicas[rank])
        };
        let has_choice = |partition: &Partition| partition.replicas.len() > 2 && !partition.is_changing();
        let mut transferees = BTreeMap::<_, usize>::new();
        for (&id, partition) in self.partitions.iter().filter(|(_, it)| has_choice(it)) {
            *transferees.entry(key(id, partition, 1)).or_default() += 1;
        }
        let mut changed = false;
        for (&id, partition) in self.partitions.iter_mut().filter(|(_, it)| has_choice(it)) {
            let count = |rank| transferees.get(&key(id, partition, rank)).copied().unwrap_or(0);
            if let Some(rank) = (2..partition.replicas.len()).find(|&rank| count(1) > count(rank) + 1) {
                transferees.entry(key(id, partition, 1)).and_modify(|count| *count -= 1);
                *transferees.entry(key(id, partition, rank)).or_default() += 1;
                partition.replicas.swap(1, rank);
                changed = true;
            }
        }
        changed
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.stores.get(&node).is_some_and(|it| it.health == Health::Up && it.state != StoreState::Removed)
    }

    fn takes(&self, node: NodeId, partition: &Partition) -> bool {
        self.takes_replicas(node) && !partition.too_full.contains(&node)
    }

    pub(crate) fn takes_replicas(&self, node: NodeId) -> bool {
        self.is_up(node) && self.stores[&node].state == StoreState::Active
    }
}

impl Partition {
    pub(crate) fn begin_configuration(&mut self) {
        (self.configuration, self.settled) = (self.configuration + 1, false);
    }

    fn drop_voter(&mut self, dropped: NodeId) {
        self.replicas.retain(|&node| node != dropped);
        self.excused.remove(&dropped);
        self.begin_configuration();
    }

    /// Its replicas, once the move or resize that is under way has ended.
    pub fn destination(&self) -> Vec<NodeId> {
        let Some(Move { from, to, .. }) = self.moving else {
            return self.stores().filter(|node| !self.change().1.contains(node)).collect();
        };
        let staying = self.replicas.iter().filter(|&&node| node != to);
        let replaced = staying.map(|&node| if Some(node) == from { to } else { node });
        replaced.chain(from.is_none().then_some(to)).collect()
    }
}

/// What the stores will hold when all moves have ended, and how many moves each has a part in.
struct Planner<'a> {
    map: &'a ClusterMap,
    load: Tally,
    /// How many partitions each pair of stores shares. Before format 14 it is left empty.
    pairs: BTreeMap<(Sort, NodeId, NodeId), usize>,
    receiving: BTreeMap<NodeId, usize>,
    sending: BTreeMap<NodeId, usize>,
}

impl<'a> Planner<'a> {
    fn new(map: &'a ClusterMap) -> Planner<'a> {
        let (load, pairs, receiving, sending) = Default::default();
        let mut planner = Planner { map, load, pairs, receiving, sending };
        for (&id, partition) in &map.partitions {
            planner.count(Sort::of(id, partition, map.most_in_use()), &partition.destination(), 1);
            partition.learners().for_each(|learner| planner.occupy(partition, learner));
        }
        planner
    }

    /// Adds one partition's replicas to the tallies, or takes them away.
    fn count(&mut self, sort: Sort, replicas: &[NodeId], sign: isize) {
        let add = |count: &mut usize| *count = count.saturating_add_signed(sign);
        for &node in replicas {
            add(self.load.entry((sort, node)).or_default());
            for &other in replicas.iter().filter(|&&it| it != node && self.map.format().has::<14>()) {
                add(self.pairs.entry((sort, node, other)).or_default());
            }
        }
    }

    fn needs_repair(&self, partition: &Partition) -> bool {
        let has_surplus = partition.replicas.len() > self.map.copies.into() && self.map.format().has::<14>();
        self.map.lacks_copies(partition) || has_surplus || self.doomed(partition).is_some()
    }

    fn resize(&mut self, sort: Sort, partition: &Partition) -> Option<Resize> {
        if !self.map.format().has::<14>() {
            return None;
        }
        let (mut after, mut planned) = (partition.clone(), Resize::default());
        while self.map.lacks_copies(&after)
            && let Some(to) = self.best_place(sort, &after, None)
        {
            after.replicas.push(to);
            planned.joining.push(to);
        }
        // Four voters survive no more failures than three, and fewer zones.
        if self.map.lacks_copies(&after) && after.replicas.len() > 2 && after.replicas.len() % 2 == 0 {
            planned.joining.pop();
        }
        while after.replicas.len() > self.map.copies.into() {
            let rank = |&node: &NodeId| {
                let store = &self.map.stores[&node];
                let is_unwanted = after.excused.contains_key(&node) || store.state != StoreState::Active;
                (store.health, is_unwanted, self.crowding(&after, Some(node), node), self.load(sort, node))
            };
            let worst = after.replicas.iter().copied().max_by_key(rank)?;
            after.replicas.retain(|&node| node != worst);
            planned.leaving.push(worst);
        }
        if self.map.format().has::<15>() && self.awaits_emptier_zone(&after) {
            return None;
        }
        after = Partition { resizing: Some(planned), ..partition.clone() };
        let is_due = match after.change() {
            ([], []) => false,
            ([], _) => self.map.may_shrink_to(partition, &after.destination()),
            _ => true,
        };
        (is_due && self.begin(sort, partition, &after)).then_some(after.resizing?)
    }

    /// A resize waits for a store that has only just fallen silent, if without it one zone would have half of the voters.
    fn awaits_emptier_zone(&self, resized: &Partition) -> bool {
        let in_zone = |node| self.crowding(resized, None, node).0;
        let most = resized.replicas.iter().map(|&node| in_zone(node)).max().unwrap_or(0);
        let would_help = |(&node, store): (&NodeId, &Store)| {
            (store.health, store.state) == (Health::Silent, StoreState::Active)
                && !resized.replicas.contains(&node)
                && in_zone(node) + 1 < most
        };
        2 * most >= resized.replicas.len() && self.map.stores.iter().any(would_help)
    }

    /// A replica that must go. A dead one goes before one that is only draining.
    fn doomed(&self, partition: &Partition) -> Option<NodeId> {
        let stores = partition.replicas.iter().map(|&node| (node, &self.map.stores[&node]));
        let doomed = stores.filter(|(_, it)| it.health == Health::Dead || it.state != StoreState::Active);
        doomed.max_by_key(|(_, store)| store.health).map(|(node, _)| node)
    }

    fn repair(&mut self, sort: Sort, partition: &Partition) -> Option<Move> {
        let from = match self.map.format().has::<14>() {
            true => Some(self.doomed(partition)?),
            false => self.doomed(partition).filter(|_| !self.map.lacks_copies(partition)),
        };
        let to = self.best_place(sort, partition, from)?;
        if self.map.format().has::<14>() && self.awaits_better_zone(partition, from, to) {
            return None;
        }
        self.begin_move(sort, partition, Move::new(from, to))
    }

    /// A store that has only just fallen silent will probably be back. A drain waits for it, if the replica would
    /// otherwise go to a zone that has more of the others.
    fn awaits_better_zone(&self, partition: &Partition, from: Option<NodeId>, to: NodeId) -> bool {
        let in_zone = |node| self.crowding(partition, from, node).0;
        let is_better = |(&node, store): (&NodeId, &Store)| {
            (store.health, store.state) == (Health::Silent, StoreState::Active)
                && !partition.replicas.contains(&node)
                && in_zone(node) < in_zone(to)
        };
        from.is_some_and(|from| self.map.is_up(from)) && self.map.stores.iter().any(is_better)
    }

    fn balance(&mut self, sort: Sort, partition: &Partition) -> Option<Move> {
        let worst = |&from: &NodeId| (self.crowding(partition, Some(from), from), self.load(sort, from));
        let mut replicas = partition.replicas.clone();
        replicas.sort_by_key(|from| Reverse(worst(from)));
        let planned = replicas.iter().find_map(|from| {
            let to = self.best_place(sort, partition, Some(*from))?;
            let afterwards = (self.crowding(partition, Some(*from), to), self.load(sort, to) + 1);
            (afterwards < worst(from)).then_some(Move::new(Some(*from), to))
        })?;
        self.begin_move(sort, partition, planned)
    }

    /// The best store for a new replica, even if that store is busy. A move waits for it, or the replica would move
    /// twice.
    fn best_place(&self, sort: Sort, partition: &Partition, from: Option<NodeId>) -> Option<NodeId> {
        let stores = self.map.stores.keys().copied();
        let free =
            stores.filter(|node| self.map.takes(*node, partition) && !partition.replicas.contains(node));
        free.min_by_key(|&to| {
            let (pairs, busy) = (self.new_pairs(sort, partition, from, to), self.receiving.get(&to).copied());
            (self.crowding(partition, from, to), self.load(sort, to), pairs, busy)
        })
    }

    /// How many of the partition's replicas, other than `without`, share a zone with `node`, and how many share a host.
    fn crowding(&self, partition: &Partition, without: Option<NodeId>, node: NodeId) -> (usize, usize) {
        let here = &self.map.stores[&node];
        let others =
            || partition.replicas.iter().filter(|&&it| Some(it) != without).map(|it| &self.map.stores[it]);
        (
            others().filter(|it| it.zone == here.zone).count(),
            others().filter(|it| it.host == here.host).count(),
        )
    }

    fn load(&self, sort: Sort, node: NodeId) -> usize {
        self.load.get(&(sort, node)).copied().unwrap_or(0)
    }

    /// With how many of the partition's replicas, other than `without`, `node` shares no partition yet.
    fn new_pairs(&self, sort: Sort, partition: &Partition, without: Option<NodeId>, node: NodeId) -> usize {
        let others = partition.replicas.iter().filter(|&&it| Some(it) != without);
        others.filter(|&&it| self.pairs.get(&(sort, node, it)).is_none_or(|&shared| shared == 0)).count()
    }

    fn begin_move(&mut self, sort: Sort, partition: &Partition, planned: Move) -> Option<Move> {
        let after = Partition { moving: Some(planned), ..partition.clone() };
        self.begin(sort, partition, &after).then_some(planned)
    }

    /// Counts the change that `after` has begun, if there is room for it.
    fn begin(&mut self, sort: Sort, partition: &Partition, after: &Partition) -> bool {
        let is_rebuild =
            self.map.format().has::<14>() && after.change().1.iter().any(|&it| !self.map.is_up(it));
        let most_received = if is_rebuild { REBUILDS_AT_A_STORE } else { MOVES_AT_A_STORE };
        let has = |moves: &BTreeMap<_, usize>, node, most| moves.get(&node).is_some_and(|&n| n >= most);
        let must_wait = |to| {
            has(&self.receiving, to, most_received)
                || has(&self.sending, self.sender(partition), MOVES_AT_A_STORE)
        };
        // A partition without a majority has no leader, and its move would only keep other moves waiting.
        if !partition.can_commit_with(|node| self.map.is_up(node)) || after.learners().any(must_wait) {
            return false;
        }
        after.learners().for_each(|learner| self.occupy(partition, learner));
        self.count(sort, &partition.replicas, -1);
        self.count(sort, &after.destination(), 1);
        true
    }

    fn occupy(&mut self, partition: &Partition, learner: NodeId) {
        *self.receiving.entry(learner).or_default() += 1;
        *self.sending.entry(self.sender(partition)).or_default() += 1;
    }

    /// The likely leader.
    fn sender(&self, partition: &Partition) -> NodeId {
        partition.replicas.iter().copied().find(|&node| self.map.is_up(node)).unwrap_or_default()
    }
}
