//! The end of some runs: a backup follows one more storm, the cluster is destroyed, and a new one takes
//! that backup's changes as a standby, in storms of its own, and is promoted.
//!
//! Followers are cut short at every step, and their orders come again much later. The history goes on
//! across the promotion, as it does across a [restore](crate::restore).

use tallyport_model::{
    GroupId, Slot, Timestamp,
    backup::{
        Delta, Patch, Patches,
        standby::{self, Chunk, Item, Mark, Origin, PROMOTION, RestoreReport, StandbyOrder},
    },
    control::{Content, ControlResponse, Entry, RestorePhase},
    coverage,
    history::Transaction,
};

use crate::{
    promise::{Promise, Verdict, Violation},
    run::Run,
    trace::say,
};

/// An order, and the shard that it is for.
type Order = (GroupId, StandbyOrder);

impl Run {
    /// The history so far must have been checked, and no call may be open.
    pub fn fail_over_to_a_standby(&mut self) -> Verdict {
        say!(self.cluster, "== backup for a standby");
        let (first, changes, [middle, last]) = self.back_up_one_more_storm()?;
        let retention_cutoff = first.retention_cutoff;
        let mark = |time, at| Mark { at, time, retention_cutoff, ..Mark::default() };
        let marks = [mark(0, first.at), mark(1, middle), mark(2, last), mark(3, last)];
        self.replace_cluster(last);
        self.form()?;
        self.recover()?;
        say!(self.cluster, "== standby");
        self.restore_stage(None, RestorePhase::Begin(Origin { mark: marks[0], follows: true }))?;
        self.fill(first)?;

        let (mut epoch, mut sent) = (0, Vec::new());
        self.begin_storm();
        let is_cut_short = loop {
            epoch += 1;
            let from = self.take_over(epoch)?;
            let to = marks[self.rng.pick(&[from.time as usize + 1, 2]).min(2)];
            if from == to {
                break false;
            }
            let items = items_between(&changes, from.at, to.at)?;
            let mut orders = self.orders_to_stage(epoch, from, to, items);
            let is_whole = epoch > 2 || self.rng.chance(0.6);
            orders.truncate(orders.len() - usize::from(!is_whole));
            if is_whole && self.rng.chance(0.7) {
                orders.push((GroupId(0), StandbyOrder::Apply(to)));
            }
            self.send_among_stale(orders, &mut sent)?;
            if is_whole && to == marks[2] && self.rng.chance(0.5) {
                break true;
            }
        };
        if !is_cut_short {
            // Nothing may ever show of a round that one shard lacks the end of.
            let ruin = |item: Item| {
                let (key, string) = (item.name().clone(), Some(Delta::Set("ruined".into())));
                Item::Patch(Patch { key, string, fields: Vec::new(), kind: None, expires: None })
            };
            let items = items_between(&changes, marks[0].at, last)?.into_iter().take(40).map(ruin);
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
            let stale = sent[self.rng.bits() as usize % sent.len()].clone();
            for (shard, order) in [order].into_iter().chain(self.rng.chance(0.3).then_some(stale)) {
                self.order(Some(shard), order, |_| true)?;
            }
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

/// What `tallyport restore --follow` makes of the changes after one timestamp and up to another.
fn items_between(
    changes: &[Transaction],
    after: Timestamp,
    last: Timestamp,
) -> Result<Vec<Item>, Violation> {
    let (mut outcomes, mut patches) = (Vec::new(), Patches::default());
    for part in changes.iter().filter(|it| after < it.position.at && it.position.at <= last) {
        let entry = |(name, receipt)| Entry { name, content: Content::Receipt(receipt) };
        outcomes.extend(part.receipt.clone().map(entry).map(Item::Outcome));
        part.keys.iter().for_each(|changes| patches.add(changes.clone()));
    }
    let patches = patches.finish().map_err(|it| Promise::WholeBackup.broken(it.to_string()))?;
    Ok(patches.into_iter().map(Item::Patch).chain(outcomes).collect())
}
