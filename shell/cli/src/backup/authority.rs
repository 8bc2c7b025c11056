//! Changing a cluster's users and periods on behalf of one run of a restore.
//!
//! A run may stall at any point, and wake when the cluster is live. So each change names its run, and
//! the cluster refuses it unless that run still commands the shards.

use std::time::Duration;

use anyhow::{Result, bail};
use tallyport_backup::stage::Fenced;
use tallyport_client::{Error, redis};
use tallyport_model::{
    backup::standby::{PROMOTION, Provenance, RestoreReport, SettingsOrder},
    control::{ControlRequest, ControlResponse, RestorePhase, Retention},
    history::ShardQuery,
};

use super::{
    cluster::{Cluster, Unanswered},
    standby::reports,
};

/// A promotion needs only the shards, so it waits no longer than this for the shard map's group.
const VOID_TIMEOUT: Duration = Duration::from_secs(10);

/// One run's right to change a cluster that is shut.
#[derive(Clone, Copy)]
pub struct Authority<'a> {
    pub cluster: &'a Cluster,
    /// The ID of the restore.
    pub id: u64,
    /// A follower's epoch, or 0 while the cluster is being filled.
    pub epoch: u64,
}

/// What the cluster has been given so far.
pub fn provenance(cluster: &Cluster) -> Result<Provenance> {
    match cluster.send(0, ControlRequest::Restore(0, RestorePhase::Recall))? {
        ControlResponse::Provenance(known, chosen_default) => {
            Ok(Provenance { chosen_default, ..*known })
        }
        other => bail!("shard 0 answered {other:?}; use the release that the node runs"),
    }
}

/// Call this once earlier runs have been shut out. An edit that a node has let through is bound to that
/// edition of the users, so a new edition voids any that is still on its way.
pub fn void_earlier_edits(cluster: &Cluster) {
    let no_user = "restore:fence";
    if let Err(error) =
        cluster.ask_within(redis::cmd("ACL").arg(("DELUSER", no_user)), VOID_TIMEOUT)
    {
        eprintln!("warning: a change to the users that a node has begun may yet arrive: {error}");
    }
}

impl Authority<'_> {
    /// Fails with [`Fenced`] unless this run still commands every shard.
    pub fn check(&self) -> Result<()> {
        reports(self.cluster)?.iter().try_for_each(|report| self.check_in(report))
    }

    /// Adds to the cluster's [`provenance`].
    pub fn note(&self, order: SettingsOrder) -> Result<()> {
        self.check_response(&self.cluster.send(0, self.request(order))?)
    }

    /// Sends the words that follow `ACL`. A user that this cluster cannot have, such as one without a
    /// password, must not keep the data out.
    pub fn edit_user(&self, name: &str, words: impl redis::ToRedisArgs) -> Result<()> {
        let mut command = redis::cmd("ACL");
        let (id, epoch) = (format!("{:x}", self.id), format!("{:x}", self.epoch));
        command.arg(("RESTORING", &self.cluster.id, id, epoch));
        self.cluster.ask(command.arg(words)).or_else(|error| match error.downcast_ref() {
            Some(Unanswered(Error::Refused(why))) if why.starts_with("ERR") => {
                self.check()?;
                eprintln!("warning: user {name} is not as the backup has it: {why}");
                Ok(())
            }
            _ => Err(error),
        })
    }

    pub fn set_retention(&self, seconds: u32) -> Result<()> {
        let wall = jiff::Timestamp::now().as_millisecond();
        self.set_period(
            ControlRequest::Retain(None),
            |it| *it == ControlResponse::Retains { seconds },
            SettingsOrder::Retain(Retention { seconds, wall }),
        )
    }

    pub fn set_history(&self, seconds: u32) -> Result<()> {
        self.set_period(
            ControlRequest::History(ShardQuery::Status),
            |it| matches!(it, ControlResponse::History(it) if it.status.retain_seconds == seconds),
            SettingsOrder::KeepHistory(seconds),
        )
    }

    /// An earlier run may have reached only some shards, so each is asked the `question`.
    fn set_period(
        &self,
        question: ControlRequest,
        is_set: impl Fn(&ControlResponse) -> bool,
        order: SettingsOrder,
    ) -> Result<()> {
        while !self.cluster.send_to_all(question.clone())?.iter().all(&is_set) {
            let responses = self.cluster.send_to_all(self.request(order.clone()))?;
            responses.iter().try_for_each(|it| self.check_response(it))?;
        }
        Ok(())
    }

    fn request(&self, order: SettingsOrder) -> ControlRequest {
        ControlRequest::Restore(self.id, RestorePhase::Settings { epoch: self.epoch, order })
    }

    fn check_response(&self, response: &ControlResponse) -> Result<()> {
        match response {
            ControlResponse::Restoring(report) => self.check_in(report),
            _ => Ok(()),
        }
    }

    fn check_in(&self, report: &RestoreReport) -> Result<()> {
        match report.notes.standby.map(|state| state.epoch) {
            _ if report.obeys(self.id, self.epoch) => Ok(()),
            Some(PROMOTION) => bail!(Fenced::ByPromotion),
            _ => bail!(Fenced::ByFollower),
        }
    }
}
