//! What `restore --follow` and `promote` both ask of a standby's shards.
//! [`tallyport_model::backup::standby`] explains the protocol.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyport_backup::stage::{Follower, LOST_LOG, report_in};
use tallyport_model::{
    backup::standby::{Mark, RestoreReport, StandbyOrder, StandbyState, settle},
    control::{ControlRequest, RestorePhase},
};

use super::cluster::Cluster;
use crate::progress::Progress;

/// How often the shards are asked whether they have carried out an order.
pub const ORDER_INTERVAL: Duration = Duration::from_millis(50);

/// Each shard's account of its latest restore.
pub fn reports(cluster: &Cluster) -> Result<Vec<RestoreReport>> {
    let responses = cluster.send_to_all(ControlRequest::Restore(0, RestorePhase::Report))?;
    responses.into_iter().enumerate().map(|(shard, it)| report_in(shard, it)).collect()
}

/// A standby, as the command with one epoch commands it.
pub struct Standby<'a> {
    pub cluster: &'a Cluster,
    /// The ID of the restore that filled it.
    pub id: u64,
    pub epoch: u64,
}

impl Standby<'_> {
    /// Shuts out every earlier follower, and returns the checkpoint at which each shard comes to rest. They
    /// all have the same, unless one has lost part of its log.
    pub fn take_over(&self) -> Result<Vec<Mark>> {
        loop {
            let reports = self.order_all(StandbyOrder::Fence { epoch: self.epoch, cycles: 0 })?;
            let states = reports.iter().map(|it| self.state_in(it)).collect::<Result<Vec<_>>>()?;
            if let Some(mark) = settle(&states) {
                return self.apply(mark).map(|()| vec![mark; states.len()]);
            }
            if states.iter().all(|it| it.round.is_none_or(|round| round.next.is_none())) {
                return Ok(states.iter().map(|it| it.applied).collect());
            }
            sleep(ORDER_INTERVAL);
        }
    }

    /// Applies a round that is whole on every shard that is short of it, and waits until all have done so.
    pub fn apply(&self, to: Mark) -> Result<()> {
        let mut progress = Progress::new();
        loop {
            let reports = self.order_all(StandbyOrder::Apply(to))?;
            let mut left = 0;
            for report in &reports {
                let state = self.state_in(report)?;
                if state.applied < to {
                    let round = state.round.filter(|round| round.to == to).context(LOST_LOG)?;
                    left += 1 + round.chunks - round.next.context(LOST_LOG)?.0;
                }
            }
            if left == 0 {
                return Ok(());
            }
            progress.show_if_slow(format!("applying changes, with {left} steps to go"));
            sleep(ORDER_INTERVAL);
        }
    }

    /// Fails unless each shard is still at its mark, since a recovery may take one back at any time.
    pub fn ensure_at(&self, marks: &[Mark]) -> Result<()> {
        for (report, &mark) in reports(self.cluster)?.iter().zip(marks) {
            ensure!(self.state_in(report)?.applied >= mark, LOST_LOG);
        }
        Ok(())
    }

    /// Gives one shard an order.
    pub fn order(&self, shard: usize, order: StandbyOrder) -> Result<RestoreReport> {
        report_in(shard, self.cluster.send(shard, self.follower().request(order))?)
    }

    pub fn follower(&self) -> Follower {
        Follower { id: self.id, epoch: self.epoch }
    }

    pub fn order_all(&self, order: StandbyOrder) -> Result<Vec<RestoreReport>> {
        let responses = self.cluster.send_to_all(self.follower().request(order))?;
        responses.into_iter().enumerate().map(|(shard, it)| report_in(shard, it)).collect()
    }

    /// A shard's state, unless that is no longer this command's to change.
    pub fn state_in(&self, report: &RestoreReport) -> Result<StandbyState> {
        self.follower().state_in(report)
    }
}
