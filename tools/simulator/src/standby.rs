//! The end of some runs: a backup follows one more storm, the cluster is destroyed, and a new one takes
//! that backup's changes as a standby, in storms of its own, and is promoted.
//!
//! Followers are cut short at every step, and their orders come again much later. The history goes on
//! across the promotion, as it does across a [restore](crate::restore).

use std::collections::BTreeSet;

use tallyport_backup::{
    catalog::Catalog,
    stage::{Follower, Round},
};
use tallyport_model::{
    GroupId, Slot,
    backup::{
        Delta, Patch,
        standby::{self, Chunk, Item, Mark, Origin, PROMOTION, RestoreReport, StandbyOrder},
    },
    control::{ControlResponse, RestorePhase},
    coverage,
};

use crate::{
    backup::{Backup, host::Task},
    promise::{Promise, Verdict, Violation},
    restore::BACKUP_ID,
    run::Run,
    trace::say,
};

/// An order, and the shard that it is for.
type Order = (GroupId, StandbyOrder);

impl Run {
    /// The history so far must have been checked, and no call may be open.
    pub fn fail_over_to_a_standby(&mut self) -> Verdict {
        say!(self.cluster, "== backup for a standby");
        let (backup, [first, middle, last]) = self.back_up_one_more_storm()?;
        let (retention_cutoff, middle, last) = (first.retention_cutoff, middle.at, last.at);
        let id = backup.manifest().id;
        let mark = |time, at| Mark { at, time, retention_cutoff, backup: id, ..Mark::default() };
        let marks = [mark(0, first.at), mark(1, middle), mark(2, last), mark(3, last)];
        self.replace_cluster(last);
        self.form()?;
        self.recover()?;
        say!(self.cluster, "== standby");
        self.restore_stage(None, RestorePhase::Begin(Origin { mark: marks[0], follows: true }))?;
        self.fill(&backup.host, first)?;

        let (mut epoch, mut sent) = (0, Vec::new());
        self.begin_storm();
        let is_cut_short = loop {
            epoch += 1;
            let from = self.take_over(epoch)?;
            let to = marks[self.rng.pick(&[from.time as usize + 1, 2]).min(2)];
            if from == to {
                break false;
            }
            let is_whole = epoch > 2 || self.rng.chance(0.6);
            self.stage(&backup, (epoch, from, to), is_whole, &mut sent)?;
            if is_whole && self.rng.chance(0.7) {
                self.send_among_stale(vec![(GroupId(0), StandbyOrder::Apply(to))], &mut sent)?;
            }
            if is_whole && to == marks[2] && self.rng.chance(0.5) {
                break true;
            }
        };
        if !is_cut_short {
            // Nothing may ever show of a round that one shard lacks the end of.
            let ruin = |item: &Item| {
                let (key, string) = (item.name().clone(), Some(Delta::Set("ruined".into())));
                Item::Patch(Patch { key, string, fields: Vec::new(), kind: None, expires: None })
            };
            let chunks = sent.iter().filter_map(|(_, order)| match order {
                StandbyOrder::Stage(chunk) => Some(&chunk.items),
                _ => None,
            });
            let items = chunks.flatten().take(40).map(ruin);
            let mut orders = self.orders_to_stage(epoch, marks[2], marks[3], items.collect());
            let late = orders.pop();
            self.send_among_stale(orders, &mut sent)?;
            self.take_over(PROMOTION)?;
            self.send_among_stale(late.into_iter().collect(), &mut sent)?;
        }

        say!(self.cluster, "== promotion");
        let promoted = self.take_over(PROMOTION)?;
        if promoted != marks[2] {
            return Err(Promise::WholeBackup.broken(format!("it is promoted at {promoted:?}")));
        }
        self.order(None, StandbyOrder::Open(promoted), |report| !report.is_shut)?;
        coverage::reached("a standby is promoted");
        let late = sent.iter().rev().take(3).cloned().collect();
        self.send_among_stale(late, &mut sent)?;
        self.pass(self.storm_until - self.cluster.now)?;
        self.recover()
    }

    /// Fences every shard, and brings them all to one checkpoint.
    fn take_over(&mut self, epoch: u64) -> Result<Mark, Violation> {
        let reports = self.order(None, StandbyOrder::Fence { epoch, cycles: 0 }, |_| true)?;
        let states: Option<Vec<_>> = reports.iter().map(|it| it.notes.standby).collect();
        let Some(mark) = states.as_deref().and_then(standby::settle) else {
            return Err(Promise::WholeBackup.broken(format!("a standby is at {reports:?}")));
        };
        let has_applied =
            |it: &RestoreReport| it.notes.standby.is_some_and(|it| it.applied == mark);
        self.order(None, StandbyOrder::Apply(mark), has_applied).map(|_| mark)
    }

    /// Stages a round as `tallyport restore --follow` does. Unless it `is_whole`, one shard lacks its end.
    fn stage(
        &mut self,
        backup: &Backup,
        (epoch, from, to): (u64, Mark, Mark),
        is_whole: bool,
        sent: &mut Vec<Order>,
    ) -> Verdict {
        let (manifest, slots) = (backup.manifest(), self.cluster.slots());
        let (follower, segments) = (Follower { id: BACKUP_ID, epoch }, 0..manifest.changes.count());
        let (round, catalog) = (Round { follower, from, to, segments }, Catalog::new(&manifest));
        let (shards, mut ended) = (Vec::from_iter(0..slots.shard_count().into()), BTreeSet::new());
        let task = Task::new(round.stage(&*backup.host, &catalog, (&slots, &shards)));
        self.drive(&backup.host, task, |run, shard, phase| {
            let RestorePhase::Standby(order @ StandbyOrder::Stage(chunk)) = phase else {
                unreachable!("a round has only chunks")
            };
            ended.extend(chunk.is_last.then_some(shard));
            let is_sent = is_whole || ended.len() < shards.len();
            sent.extend(is_sent.then(|| (shard, order.clone())));
            run.send_stale(sent).map(|()| is_sent)
        })
    }

    fn orders_to_stage(&self, epoch: u64, from: Mark, to: Mark, items: Vec<Item>) -> Vec<Order> {
        let (shards, mut orders) = (self.cluster.setup.shards, Vec::new());
        for shard in (0..shards).map(GroupId) {
            let own = items.iter().filter(|it| Slot::of(it.name()).shard(shards) == shard);
            let mut chunks = standby::divide(own.cloned());
            chunks.resize(chunks.len().max(1), Vec::new());
            let count = chunks.len() as u32;
            orders.extend((0..).zip(chunks).map(|(number, items)| {
                let chunk = Chunk { epoch, from, to, number, is_last: number + 1 == count, items };
                (shard, StandbyOrder::Stage(chunk.into()))
            }));
        }
        orders
    }

    /// Sends these orders in turn, and now and then one that was `sent` before.
    fn send_among_stale(&mut self, orders: Vec<Order>, sent: &mut Vec<Order>) -> Verdict {
        for order in orders {
            sent.push(order.clone());
            self.order(Some(order.0), order.1, |_| true)?;
            self.send_stale(sent)?;
        }
        Ok(())
    }

    fn send_stale(&mut self, sent: &[Order]) -> Verdict {
        if !sent.is_empty() && self.rng.chance(0.3) {
            let (shard, order) = sent[self.rng.bits() as usize % sent.len()].clone();
            self.order(Some(shard), order, |_| true)?;
        }
        Ok(())
    }

    fn order(
        &mut self,
        shard: Option<GroupId>,
        order: StandbyOrder,
        is_done: impl Fn(&RestoreReport) -> bool,
    ) -> Result<Vec<RestoreReport>, Violation> {
        self.repeat_phase(shard, RestorePhase::Standby(order), |response| match response {
            ControlResponse::Restoring(report) if is_done(report) => Some((**report).clone()),
            _ => None,
        })
    }
}
