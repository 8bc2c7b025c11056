//! The users and settings that a backup holds, and giving them to another cluster.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tallyport_client::redis;
use tallyport_model::{
    backup::standby::{Provenance, SettingsOrder},
    control::{ControlRequest, ControlResponse},
    history::ShardQuery,
    users::DEFAULT_USER,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    authority::{Authority, provenance},
    cluster::Cluster,
    strangers::{has_password, lets_in, rules_for_default},
};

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
        let (own, mut known) = (Settings::of(cluster, 0)?, provenance(cluster)?);
        let caller: String = cluster.ask(redis::cmd("ACL").arg("WHOAMI"))?;
        if own.note_chosen_default(&mut known) {
            authority.note(SettingsOrder::ChosenDefault(known.chosen_default.clone()))?;
        }
        let steps = self.plan(&own, &known, |name| overwrites && name != caller);

        // Both the old and the new are noted first, so that a later run takes neither for the cluster's
        // own, wherever this one is killed.
        let given = own.given_after(&steps, &known.users);
        authority.note(SettingsOrder::Users(&given | &known.users))?;
        for (name, step) in steps {
            match &step {
                Step::Delete => authority.edit_user(name, ("DELUSER", name))?,
                Step::Set(rules) => {
                    let words: Vec<_> = rules.split(' ').collect();
                    authority.edit_user(name, ("SETUSER", name, "reset", words))?;
                }
                Step::Leave => {
                    eprintln!("... user {name} keeps this cluster's own password and rights");
                }
                Step::Matches => {}
            }
            if matches!(step, Step::Set(rules) if rules != self.rules(name)) {
                eprintln!("... user {name} gets only what this cluster's own rules allow too");
            }
        }
        // The cluster may have refused an edit, and then the old rules are still a backup's.
        let in_force = hash_of(DEFAULT_USER, Settings::of(cluster, 0)?.rules(DEFAULT_USER));
        let kept = known.users.into_iter().filter(|&it| it == in_force);
        authority.note(SettingsOrder::Users(given.into_iter().chain(kept).collect()))?;
        let is_due = |new: u32, old: u32| overwrites || old == 0 || old == new;
        if is_due(self.retention_seconds, own.retention_seconds) {
            authority.set_retention(self.retention_seconds)?;
        }
        if is_due(self.history_seconds, own.history_seconds) {
            authority.set_history(self.history_seconds)?;
        }
        Ok(())
    }

    /// A user that does not exist has empty rules.
    fn rules(&self, name: &str) -> &str {
        self.users.get(name).map_or("", String::as_str)
    }

    /// Rules of `default` that no backup gave are the operator's. Returns whether they are new.
    fn note_chosen_default(&self, known: &mut Provenance) -> bool {
        let rules = self.rules(DEFAULT_USER);
        let is_unnoted = known.chosen_default.is_empty() && lets_in(rules);
        (is_unnoted || !known.users.contains(&hash_of(DEFAULT_USER, rules)))
            && std::mem::replace(&mut known.chosen_default, rules.into()) != rules
    }

    /// Which of this cluster's users will have come from a backup, once the steps have been taken.
    fn given_after(&self, steps: &[(&str, Step)], given: &BTreeSet<u64>) -> BTreeSet<u64> {
        let hash = |(name, step): &(&str, Step)| {
            let old = hash_of(name, self.rules(name));
            match step {
                Step::Set(rules) => Some(hash_of(name, rules)),
                Step::Delete => Some(hash_of(name, "")),
                // Each hash has its own salt, so one that both clusters have was copied from one to the other.
                Step::Matches if *name != DEFAULT_USER || has_password(self.rules(name)) => {
                    Some(old)
                }
                _ => given.get(&old).copied(),
            }
        };
        steps.iter().filter_map(hash).collect()
    }

    /// What to do about each user of a cluster that has the settings `own`. Some are `known` to have come
    /// from a backup, which need not be this one.
    fn plan<'a>(
        &'a self,
        own: &'a Settings,
        known: &Provenance,
        may_change: impl Fn(&str) -> bool,
    ) -> Vec<(&'a str, Step)> {
        let listed = self.users.keys().chain(own.users.keys()).map(String::as_str);
        let names: BTreeSet<_> = listed.chain([DEFAULT_USER]).collect();
        let step_for = |name: &'a str| {
            let (old, backed_up) = (own.rules(name), self.rules(name));
            let is_given = known.users.contains(&hash_of(name, old));
            let new = match name {
                DEFAULT_USER => rules_for_default(backed_up, &known.chosen_default, old, is_given),
                _ => backed_up.into(),
            };
            // A `default` that lets strangers in must go if the first cluster has none.
            let is_own = !(is_given
                || name == DEFAULT_USER && lets_in(old)
                || self.deleted.iter().any(|it| it == name));
            let step = match new {
                new if new == old && old == backed_up => Step::Matches,
                new if new == old || !old.is_empty() && !may_change(name) => Step::Leave,
                new if !new.is_empty() => Step::Set(new),
                _ if is_own => Step::Leave,
                _ => Step::Delete,
            };
            (name, step)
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
    /// It is not as the backup has it, and stays so.
    Leave,
    Matches,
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
    use super::{super::strangers::OPEN, *};

    const OFF: &str = "off nopass ~* +@all";
    const READER: &str = "on nopass ~* -@all +@read";
    const WRITER: &str = "on nopass ~* -@all +@read +@write";

    /// Empty rules stand for no such user.
    fn with(name: &str, rules: &str) -> Settings {
        Settings {
            users: (!rules.is_empty()).then(|| (name.into(), rules.into())).into_iter().collect(),
            ..Settings::default()
        }
    }

    /// Gives one cluster a series of backups, each when its `default` has the rules `own`.
    fn expect<const N: usize>(rounds: [(&str, &str, Step); N]) {
        let mut known = Provenance::default();
        for (backup, own, expected) in rounds {
            let [backup, own] = [backup, own].map(|rules| with(DEFAULT_USER, rules));
            own.note_chosen_default(&mut known);
            let steps = backup.plan(&own, &known, |_| true);
            assert_eq!(steps, [(DEFAULT_USER, expected)]);
            known.users = own.given_after(&steps, &known.users);
        }
    }

    fn set(rules: &str) -> Step {
        Step::Set(rules.into())
    }

    #[test]
    fn default_is_opened_again_only_if_it_was_a_backup_that_shut_it() {
        expect([
            (OPEN, OPEN, Step::Matches),
            (OPEN, OFF, Step::Leave),
            (OFF, OFF, Step::Matches),
            (OPEN, OFF, Step::Leave),
            (OFF, OPEN, set(OFF)),
            (OFF, OFF, Step::Matches),
            (OPEN, OFF, set(OPEN)),
            (OPEN, OFF, Step::Leave),
        ]);
    }

    #[test]
    fn a_standby_follows_the_default_user_unless_that_opens_what_its_operator_has_shut() {
        for narrower in [OFF, READER, "on #hash ~* +@all"] {
            expect([(narrower, OPEN, set(narrower)), (OPEN, narrower, set(OPEN))]);
            expect([(OPEN, narrower, Step::Leave)]);
        }
        for open in [OPEN, READER] {
            expect([("", open, Step::Delete), ("", "", Step::Matches), (OPEN, "", set(open))]);
        }
        let (locked, off) = ("on #hash ~* +@all", "off ~* +@all");
        for shut in ["", locked] {
            expect([(OPEN, shut, Step::Leave), (OFF, shut, set(off)), (OPEN, off, Step::Leave)]);
        }
        expect([
            (locked, locked, Step::Matches),
            (OPEN, locked, set(off)),
            (OPEN, off, Step::Leave),
        ]);
        let renewed = "on #new ~* +@all";
        expect([(renewed, locked, set(renewed)), (OPEN, renewed, set(off))]);
    }

    #[test]
    fn a_default_that_the_operator_has_narrowed_follows_the_backup_within_those_rules() {
        expect([
            (WRITER, WRITER, Step::Matches),
            (READER, WRITER, set(READER)),
            (WRITER, READER, set(WRITER)),
            (READER, WRITER, set(READER)),
            (OPEN, READER, set(WRITER)),
            (OPEN, WRITER, Step::Leave),
        ]);
    }

    #[test]
    fn a_user_that_the_backup_never_knew_is_deleted_if_an_earlier_backup_gave_it() {
        let known = Provenance { users: [hash_of("mal", "")].into(), ..Provenance::default() };
        for (name, step) in [("mal", Step::Delete), ("ops", Step::Leave)] {
            let (backup, own) = (Settings::default(), with(name, "on #hash +@all"));
            assert!(backup.plan(&own, &known, |_| true).contains(&(name, step)));
        }
    }
}
