//! The users and settings that a backup holds, and giving them to another cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tallyport_client::redis;
use tallyport_model::{
    backup::standby::SettingsOrder,
    control::{ControlRequest, ControlResponse},
    history::ShardQuery,
    users::DEFAULT_USER,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    authority::{Authority, provenance},
    cluster::Cluster,
};

/// Beyond this many, the user that was deleted first is forgotten.
const MAX_DELETED: usize = 4096;
/// The rules that `default` has in a new cluster that is not secure.
const OPEN: &str = "on nopass ~* +@all";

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
            let (name, rules) = user_in(line)?;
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
    pub fn give_to(&self, authority: Authority, overwrites: bool) -> Result<()> {
        authority.check()?;
        let cluster = authority.cluster;
        let (own, given) = (Settings::of(cluster, 0)?, provenance(cluster)?.users);
        let caller: String = cluster.ask(redis::cmd("ACL").arg("WHOAMI"))?;
        let steps = self.plan(&own, &given, |name| overwrites && name != caller);

        // It is noted first, so that no later run takes one of these users for the cluster's own.
        authority.note(SettingsOrder::Users(own.given_after(&steps, &given)))?;
        for (name, step) in steps {
            match step {
                Step::Delete => authority.edit_user(name, ("DELUSER", name))?,
                Step::Set(rules) | Step::Narrow(rules) => {
                    let words: Vec<_> = rules.split(' ').collect();
                    authority.edit_user(name, ("SETUSER", name, "reset", words))?;
                }
                Step::Leave => {
                    eprintln!("... user {name} keeps this cluster's own password and rights");
                }
                Step::Matches => {}
            }
        }
        let is_due = |new: u32, old: u32| overwrites || old == 0 || old == new;
        if is_due(self.retention_seconds, own.retention_seconds) {
            authority.set_retention(self.retention_seconds)?;
        }
        if is_due(self.history_seconds, own.history_seconds) {
            authority.set_history(self.history_seconds)?;
        }
        Ok(())
    }

    /// Which of this cluster's users will have come from a backup, once the steps have been taken.
    fn given_after(&self, steps: &[(&str, Step)], given: &BTreeSet<u64>) -> BTreeSet<u64> {
        let hash = |(name, step): &(&str, Step)| {
            let old = self.users.get(*name).map(|rules| hash_of(name, rules));
            match step {
                Step::Set(rules) => Some(hash_of(name, rules)),
                // A run that was killed may have noted these rules without setting them.
                Step::Narrow(rules) => Some(hash_of(name, rules)).filter(|it| given.contains(it)),
                Step::Delete | Step::Matches if *name != DEFAULT_USER => old,
                _ => old.filter(|hash| given.contains(hash)),
            }
        };
        steps.iter().filter_map(hash).collect()
    }

    /// What to do about each user of a cluster that has the settings `own`. Those in `given` came from
    /// a backup, which need not be this one.
    fn plan<'a>(
        &'a self,
        own: &'a Settings,
        given: &BTreeSet<u64>,
        may_change: impl Fn(&str) -> bool,
    ) -> Vec<(&'a str, Step)> {
        let names: BTreeSet<_> = self.users.keys().chain(own.users.keys()).collect();
        let step_for = |name: &'a String| {
            let (old, mut new) = (own.users.get(name), self.users.get(name).cloned());
            let is_default = name == DEFAULT_USER;
            // Nobody chose the rules with which an open cluster begins.
            let is_own = !old
                .is_some_and(|it| given.contains(&hash_of(name, it)) || is_default && it == OPEN);
            let needs_no_password =
                old.is_some_and(|it| it.split(' ').any(|word| word == "nopass"));
            let mut may_open = false;
            if let Some(rules) = new.as_mut().filter(|it| is_default && old != Some(it))
                && (is_own || !needs_no_password)
            {
                may_open = rules.starts_with("on nopass ");
                *rules = rules.replacen("off nopass ", "off ", 1);
            }
            let step = match new {
                new if new.as_ref() == old => Step::Matches,
                _ if old.is_some() && !may_change(name) => Step::Leave,
                Some(rules) if may_open => match old.is_some_and(|old| is_within(&rules, old)) {
                    true => Step::Narrow(rules),
                    false => Step::Leave,
                },
                Some(rules) => Step::Set(rules),
                None if is_own && !self.deleted.contains(name) => Step::Leave,
                None => Step::Delete,
            };
            (name.as_str(), step)
        };
        let mut steps: Vec<_> = names.into_iter().map(step_for).collect();
        // The table may have room for the new users only once the old have gone.
        steps.sort_by_key(|(_, step)| *step != Step::Delete);
        steps
    }
}

#[derive(Debug, PartialEq)]
enum Step {
    Delete,
    Set(String),
    /// It loses rights but stays the cluster's own, so no later backup can widen it.
    Narrow(String),
    /// It is not as the backup has it, and stays so.
    Leave,
    Matches,
}

/// Whether the `old` rules surely let a stranger do all that the `new` do. Both are as `ACL LIST` has them.
fn is_within(new: &str, old: &str) -> bool {
    let held = grants(old);
    let is_held = |grant: &&str| held.iter().any(|it| covers(it, grant));
    old.starts_with("on nopass ") && grants(new).iter().all(is_held)
}

/// The rules that give something, with those that are implied.
fn grants(rules: &str) -> Vec<&str> {
    let mut words: Vec<_> = rules.split(' ').collect();
    if words.contains(&"+@all") {
        words.extend(["+@read", "+@write", "+@admin"]);
    }
    let names_channels = words.iter().any(|it| it.starts_with('&') || *it == "resetchannels");
    if words.contains(&"+@admin") && !names_channels {
        words.push("&*");
    }
    words.retain(|it| !["-@all", "resetchannels"].contains(it));
    words
}

fn covers(wide: &str, narrow: &str) -> bool {
    match wide.split_once('~').zip(narrow.split_once('~')) {
        Some(((reach @ ("" | "%R" | "%W"), glob), (other @ ("" | "%R" | "%W"), inner))) => {
            let has_prefix = glob.strip_suffix('*').is_some_and(|it| inner.starts_with(it));
            (reach.is_empty() || reach == other) && (glob == inner || has_prefix)
        }
        _ => wide == narrow || wide == "&*" && narrow.starts_with('&'),
    }
}

/// Whether a line of `ACL LIST` is about one of the users that came from a backup.
pub fn is_given(line: &str, given: &BTreeSet<u64>) -> bool {
    user_in(line).is_some_and(|(name, rules)| given.contains(&hash_of(name, rules)))
}

/// The name and the rules in a line of `ACL LIST`.
fn user_in(line: &str) -> Option<(&str, &str)> {
    line.strip_prefix("user ")?.split_once(' ')
}

/// `default` counts as the backup's only while it has the very rules that a backup gave it.
fn hash_of(name: &str, rules: &str) -> u64 {
    match name {
        DEFAULT_USER => xxh3_64(format!("{name} {rules}").as_bytes()),
        _ => xxh3_64(name.as_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Empty rules stand for no such user.
    fn step(name: &str, backup: &str, own: &str, is_given: bool) -> Step {
        let given = is_given.then(|| hash_of(name, own)).into_iter().collect();
        let [backup, own] = [backup, own].map(|rules| Settings {
            users: (!rules.is_empty()).then(|| (name.into(), rules.into())).into_iter().collect(),
            ..Settings::default()
        });
        backup.plan(&own, &given, |_| true).remove(0).1
    }

    #[test]
    fn default_is_opened_again_only_if_it_was_a_backup_that_shut_it() {
        let off = "off nopass ~* +@all";
        let with = |rules: &str| Settings {
            users: [(DEFAULT_USER.into(), rules.into())].into(),
            ..Settings::default()
        };
        let mut given = BTreeSet::new();
        for (backup, own, expected) in [
            (OPEN, OPEN, Step::Matches),
            (OPEN, off, Step::Leave),
            (off, off, Step::Matches),
            (OPEN, off, Step::Leave),
            (off, OPEN, Step::Set(off.into())),
            (off, off, Step::Matches),
            (OPEN, off, Step::Set(OPEN.into())),
            (OPEN, off, Step::Leave),
        ] {
            let (backup, own) = (with(backup), with(own));
            let steps = backup.plan(&own, &given, |_| true);
            assert_eq!(steps, [(DEFAULT_USER, expected)]);
            given = own.given_after(&steps, &given);
        }
    }

    #[test]
    fn a_standby_follows_the_default_user_unless_that_opens_what_its_operator_has_shut() {
        let (off, reader) = ("off nopass ~* +@all", "on nopass ~* -@all +@read");
        for narrower in [off, reader] {
            assert_eq!(step("default", narrower, OPEN, false), Step::Set(narrower.into()));
            assert_eq!(step("default", OPEN, narrower, true), Step::Set(OPEN.into()));
            assert_eq!(step("default", OPEN, narrower, false), Step::Leave);
        }
        assert_eq!(step("default", "", OPEN, false), Step::Delete);
        for shut in ["", "on #hash ~* +@all"] {
            assert_eq!(step("default", OPEN, shut, true), Step::Leave);
            assert_eq!(step("default", off, shut, false), Step::Set("off ~* +@all".into()));
        }
    }

    #[test]
    fn a_default_that_the_operator_has_narrowed_is_narrowed_further_but_never_widened() {
        for pair in [
            ["~* -@all +@read", "~* -@all +@read +@write"],
            ["%R~shop:a* -@all +@read", "~shop:* +@all"],
            ["%W~a -@all +@write", "~a -@all +@write"],
            ["~a &news +@all", "~a +@all"],
            ["~* resetchannels +@all", "~* &a~b +@all"],
        ] {
            let [narrow, wide] = pair.map(|it| format!("on nopass {it}"));
            assert_eq!(step("default", &wide, &narrow, false), Step::Leave);
            let steps = [(DEFAULT_USER, step("default", &narrow, &wide, false))];
            assert_eq!(steps[0].1, Step::Narrow(narrow.clone()));
            for given in [BTreeSet::new(), [hash_of(DEFAULT_USER, &narrow)].into()] {
                assert_eq!(Settings::default().given_after(&steps, &given), given);
            }
        }
    }

    #[test]
    fn a_user_that_the_backup_never_knew_is_deleted_if_an_earlier_backup_gave_it() {
        assert_eq!(step("mal", "", "on #hash +@all", true), Step::Delete);
        assert_eq!(step("ops", "", "on #hash +@all", false), Step::Leave);
    }
}
