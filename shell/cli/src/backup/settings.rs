//! The users and settings that a backup holds, and giving them to another cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tallyport_client::{Error, redis};
use tallyport_model::{
    control::{ControlRequest, ControlResponse},
    history::ShardQuery,
    users::DEFAULT_USER,
};

use super::cluster::{Cluster, Unanswered};

/// Beyond this many, the user that was deleted first is forgotten.
const MAX_DELETED: usize = 4096;

/// What a cluster was told besides its data, as far as it does not depend on its machines.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Each user's rules, as `ACL SETUSER` takes them. Passwords are salted hashes.
    users: BTreeMap<String, String>,
    /// The users that have been deleted since the backup began, the earliest first.
    deleted: Vec<String>,
    retention_seconds: u32,
    history_seconds: u32,
}

#[cfg(test)]
tallyport_golden::stored_types!(Settings);

impl Settings {
    /// Asks a cluster, whose periods are taken from this shard.
    pub fn of(cluster: &Cluster, shard: usize) -> Result<Settings> {
        let history = cluster.send(shard, ControlRequest::History(ShardQuery::Status))?;
        let (retention, lines): (_, Vec<String>) = cluster.send_and_ask(
            shard,
            ControlRequest::Retain(None),
            redis::cmd("ACL").arg("LIST"),
        )?;
        let (ControlResponse::History(history), ControlResponse::Retains { seconds }) =
            (history, retention)
        else {
            bail!("shard {shard} did not give its settings; use the release that the node runs");
        };
        let user = |line: &String| {
            let (name, rules) = line.strip_prefix("user ")?.split_once(' ')?;
            Some((name.to_owned(), rules.to_owned()))
        };
        Ok(Settings {
            users: lines
                .iter()
                .map(user)
                .collect::<Option<_>>()
                .context("ACL LIST is malformed")?,
            deleted: Vec::new(),
            retention_seconds: seconds,
            history_seconds: history.status.retain_seconds,
        })
    }

    /// Notes which users have gone since the `earlier` settings.
    pub fn after(mut self, earlier: &Settings) -> Settings {
        let known = earlier.deleted.iter().chain(earlier.users.keys());
        self.deleted = known.filter(|name| !self.users.contains_key(*name)).cloned().collect();
        self.deleted.drain(..self.deleted.len().saturating_sub(MAX_DELETED));
        self
    }

    /// Gives a cluster the users and periods that it lacks. If it `overwrites`, it also changes and
    /// deletes those that the cluster has, except for the user that this command has logged in as.
    pub fn give_to(&self, cluster: &Cluster, overwrites: bool) -> Result<()> {
        let own = Settings::of(cluster, 0)?;
        let caller: String = cluster.ask(redis::cmd("ACL").arg("WHOAMI"))?;
        let may_change = |name: &String| overwrites && *name != caller;
        for name in self.deleted.iter().filter(|it| own.users.contains_key(*it) && may_change(it)) {
            edit_user(cluster, name, redis::cmd("ACL").arg("DELUSER").arg(name))?;
        }
        for (name, rules) in &self.users {
            let words: Vec<_> = rules.split(' ').collect();
            // An open cluster has this user from the start, and it would open any other to everybody.
            let is_anyone = name == DEFAULT_USER && words.contains(&"nopass");
            match own.users.get(name) {
                known if is_anyone || *name == caller || known == Some(rules) => {}
                Some(_) if !may_change(name) => {
                    eprintln!("... user {name} keeps this cluster's own password and rights");
                }
                _ => edit_user(
                    cluster,
                    name,
                    redis::cmd("ACL").arg("SETUSER").arg(name).arg("reset").arg(words),
                )?,
            }
        }
        let is_due = |new: u32, old: u32| new != old && (overwrites || old == 0);
        if is_due(self.retention_seconds, own.retention_seconds) {
            cluster.ask::<()>(redis::cmd("RETENTION").arg(self.retention_seconds))?;
        }
        match self.history_seconds {
            seconds if !is_due(seconds, own.history_seconds) => Ok(()),
            0 => cluster.ask(redis::cmd("HISTORY").arg("DISABLE")),
            seconds => cluster.ask(redis::cmd("HISTORY").arg("ENABLE").arg(seconds)),
        }
    }
}

/// A user that this cluster cannot have, such as one without a password, must not keep the data out.
fn edit_user(cluster: &Cluster, name: &str, command: &redis::Cmd) -> Result<()> {
    cluster.ask(command).or_else(|error| match error.downcast_ref() {
        Some(Unanswered(Error::Refused(why))) if why.starts_with("ERR") => {
            eprintln!("warning: user {name} is not as the backup has it: {why}");
            Ok(())
        }
        _ => Err(error),
    })
}
