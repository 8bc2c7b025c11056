//! What a read-modify-write keeps for its scripts, over all of its tries.

mod snapshot;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_model::{
    Blob, Slot, SlotMap,
    key_scan::{Cursor, Scope},
    request::{Answer, Outcome},
    step::{MAX_SCRIPT_WORK, Op, Reason, SHORT_SCRIPT_WORK, Script, Step, StepError, Writes},
    users::User,
};

pub use self::snapshot::{Ended, Place, Snapshot, continues_scan};
use crate::{
    acl::Policy,
    audit::ScriptDenials,
    error::{Result, SCRIPT_WAITS_TOO_OFTEN},
    limits::plan_scripts::LATE_PACED,
    reply::outcome::settled,
    script_cache::habits::{Role, SourceHash, Uses},
};

/// What scripts need to know of their connection and their request.
pub struct Setting {
    pub policy: Arc<Policy>,
    /// See [`Script::user`](tallyport_model::step::Script::user).
    pub user: Option<Arc<(String, User)>>,
    pub slots: SlotMap,
    pub writes: Writes,
    pub is_pinned: bool,
    pub id: Option<Blob>,
    /// A `TXN` has no reply formats, so a script's reply must be the output of a step.
    pub is_txn: bool,
    pub denials: ScriptDenials,
}

/// What a script's question was for.
pub enum Purpose {
    /// The outputs of these steps, for the script at this position.
    Read(u32, Vec<Step>),
    KeyScan(u32, Scope),
    /// Time for a long run.
    Time,
    /// The text under this ID, and whether the command can do without it.
    Text(TextId, bool),
}

/// An ID of the [library](crate::commands::scripts), and whether it was written or only looked up.
pub type TextId = (Blob, bool);

pub struct Scripts {
    pub setting: Setting,
    /// Whether they run in the session, because no one leader can run them.
    pub run_here: bool,
    /// If its only script stands for a block's `TIME`, a key of that block.
    pub time_key: Option<Blob>,
    /// The position of the first script that might borrow keys, and the loans that it offers, if any.
    offer: Option<(u32, Option<(SourceHash, Uses)>)>,
    /// That script's role, if its node knows nothing of it yet.
    role: Option<Role>,
    /// The different sources of a block or a `TXN`.
    pub working_set: tallyport_lua::WorkingSet,
    /// Whether they are compiled only so that a pipeline can learn their keys.
    pub is_queuing: bool,
    pub purpose: Option<Purpose>,
    /// By the position of each script that has run here.
    pub snapshots: BTreeMap<u32, Snapshot>,
    /// The places that have changed, and that the next request is to reserve.
    pub changed: Vec<Place>,
    /// The first of them that has run since the last answer.
    resumed_at: Option<u32>,
    /// The most work that they may do between two answers, and whether the worker has just made time for that.
    pub allowance: u64,
    pub has_time: bool,
    /// The position of the script that has last needed a larger allowance.
    raised_by: u32,
    /// How long even an idle worker makes the runs of this try wait.
    pub paced: Duration,
    pub texts: BTreeMap<TextId, Option<Blob>>,
    /// The library's generation, once it has been looked up.
    pub generation: Option<u64>,
    pub is_library_unavailable: bool,
    /// By the position of each `SCRIPT EXISTS`, its answers so far.
    pub existing: BTreeMap<u32, Vec<bool>>,
}

impl Scripts {
    pub fn new(setting: Setting, time_key: Option<Blob>) -> Scripts {
        Scripts {
            time_key,
            run_here: setting.is_pinned,
            offer: None,
            role: None,
            setting,
            working_set: tallyport_lua::WorkingSet::default(),
            is_queuing: false,
            purpose: None,
            snapshots: BTreeMap::new(),
            changed: Vec::new(),
            resumed_at: None,
            allowance: SHORT_SCRIPT_WORK,
            has_time: false,
            raised_by: 0,
            paced: Duration::ZERO,
            texts: BTreeMap::new(),
            generation: None,
            is_library_unavailable: false,
            existing: BTreeMap::new(),
        }
    }

    /// The loans with which the script at this position is to run at a leader. Only one script can have any.
    pub fn offer_loans(&mut self, script: &Script, position: u32, is_spread: bool) -> Option<Uses> {
        (!self.run_here && script.writes == Writes::Allowed).then_some(())?;
        let cache = &self.setting.policy.scripts;
        let offer = || {
            let mut habits = cache.habits();
            let loans = habits.offer(script, is_spread);
            self.role = (is_spread && loans.is_none()).then(|| habits.role_of(script)).flatten();
            (position, loans)
        };
        let (first, loans) = *self.offer.get_or_insert_with(offer);
        loans.filter(|_| first == position).map(|(_, uses)| uses)
    }

    /// Whether its coordinator is to choose where its script runs, so that its request cannot share a transaction with others.
    pub fn is_borrowing(&self) -> bool {
        !self.run_here && (matches!(self.offer, Some((_, Some(_)))) || self.time_key.is_some())
    }

    /// The places that have changed, unless it hopes to do without reserving them.
    pub fn take_changed(&mut self) -> Vec<Place> {
        let changed = std::mem::take(&mut self.changed);
        if let Some(Role::Follower { name, scout, has_lost_race }) = &mut self.role
            && !changed.is_empty()
        {
            *has_lost_race = true;
            // mutant: follower_reserves_nothing
            if scout.strong_count() > 0 || self.setting.policy.scripts.habits().borrows(*name) {
                return Vec::new();
            }
        }
        changed
    }

    /// Whether it is to start again and offer loans, because it has lost a race and its script is now known to
    /// borrow. It does not if it `has_places` in queues, and then reserves as any other call does.
    pub fn turn_to_loans(&mut self, has_places: bool) -> bool {
        let Some(Role::Follower { name, has_lost_race, .. }) = self.role else { return false };
        let turns =
            has_lost_race && !has_places && self.setting.policy.scripts.habits().borrows(name);
        if turns {
            (self.run_here, self.offer) = (false, None);
        }
        self.role.take_if(|_| turns || has_places);
        turns
    }

    /// Its request has been answered as outdated, so from now on its scripts run here.
    pub fn take_back(&mut self) {
        if let (false, Some((_, Some((name, _))))) = (self.run_here, self.offer) {
            self.setting.policy.scripts.habits().note_return(name);
        }
        self.run_here = true;
    }

    /// A new try begins, which must not rest on what earlier ones read.
    pub fn restart(&mut self) {
        (self.is_queuing, self.has_time, self.paced) = (false, false, Duration::ZERO);
        self.snapshots.values_mut().for_each(Snapshot::expire);
    }

    /// The try goes on at a later time, of which its earlier reads say nothing.
    pub fn note_later_time(&mut self) {
        self.has_time = false;
        self.snapshots.values_mut().for_each(|snapshot| snapshot.is_stale = true);
    }

    /// Its commands are about to be compiled from the first, perhaps at another time.
    pub fn forget_runs(&mut self) {
        self.snapshots.values_mut().for_each(|snapshot| snapshot.ended = None);
    }

    /// The script at this position needs more work than it was given. Returns the new allowance.
    pub fn raise_allowance(&mut self, position: u32) -> u64 {
        (self.allowance, self.raised_by) = (MAX_SCRIPT_WORK.min(4 * self.allowance), position);
        self.allowance
    }

    /// The work for which the worker must make time before this script runs, if any. One long script does
    /// not make the others wait.
    pub fn time_needed_by(&mut self, position: u32) -> Option<u64> {
        if !self.has_time && position != self.raised_by {
            self.allowance = SHORT_SCRIPT_WORK;
        }
        (self.allowance > SHORT_SCRIPT_WORK && !self.has_time).then_some(self.allowance)
    }

    /// The most work that the script at this position may do now, and whether that is all that the request has left.
    /// Scripts that ended before the last answer do not run again, so they need no pacing.
    pub fn grant_work(&mut self, position: u32) -> (u64, bool) {
        let first = *self.resumed_at.insert(self.resumed_at.unwrap_or(position).min(position));
        let left = |most: u64, from: u32| {
            most.saturating_sub(self.snapshots.range(from..position).map(|(_, it)| it.work).sum())
        };
        let (now, in_all) = (left(self.allowance, first), left(MAX_SCRIPT_WORK, 0));
        (now.min(in_all), now >= in_all)
    }

    /// A commit has failed. Only a run that is told of the failure can say which call met it first, and in
    /// what words. Returns whether a script that ran here is at fault, and has yet to make such a run.
    pub fn suspect_blind_calls(&mut self, fault: StepError) -> bool {
        let snapshot = self.snapshots.get_mut(&fault.position);
        fault.reason != Reason::TooLarge
            && snapshot.is_some_and(|it| !std::mem::replace(&mut it.suspects_blind_calls, true))
    }

    /// Steps that fail if a key that a script up to this position has looked at has been written since.
    pub fn version_checks(&self, last: u32) -> impl Iterator<Item = Step> {
        self.snapshots.range(..=last).flat_map(|(&position, snapshot)| {
            snapshot.seen.iter().map(move |(key, _)| {
                let op = Op::Unchanged { since: snapshot.at };
                Step { key: key.clone(), op, position, answered: true }
            })
        })
    }

    /// Takes the answer to a question, or returns the error that it is.
    pub fn tell(&mut self, purpose: Purpose, answer: Answer) -> Result {
        self.has_time = matches!(purpose, Purpose::Time);
        self.resumed_at = None;
        match (purpose, answer) {
            (Purpose::Time, Answer::Snapshot { .. }) => {}
            (_, Answer::Overloaded) if self.paced > LATE_PACED => {
                return Err(SCRIPT_WAITS_TOO_OFTEN.into());
            }
            // The script may never have asked for the key that is too large, or whose shard is lost.
            (Purpose::Read(position, _), answer)
                if is_too_wide(&answer)
                    && let Some(snapshot) =
                        self.snapshots.get_mut(&position).filter(|it| it.has_guessed) =>
            {
                snapshot.forbids_guesses = true;
            }
            (Purpose::Read(position, steps), Answer::Snapshot { at, outputs }) => {
                self.changed = self.snapshots.entry(position).or_default().replace(
                    steps,
                    outputs.to_vec(),
                    at,
                );
            }
            // The same goes for a scan that has run ahead of the script.
            (Purpose::KeyScan(position, _), Answer::Unavailable)
                if let Some(snapshot) = self.snapshots.get_mut(&position)
                    && !snapshot.key_scans.is_empty()
                    && !snapshot.forbids_guesses =>
            {
                snapshot.forbids_guesses = true;
            }
            (Purpose::KeyScan(position, scope), Answer::KeyScan(mut found)) => {
                found.names.sort_by_cached_key(|name| Cursor::of(Slot::of(name), name));
                self.snapshots.entry(position).or_default().key_scans.push((scope, found));
            }
            (Purpose::Text(id, _), Answer::NoOutcome) => _ = self.texts.insert(id, None),
            (Purpose::Text(id, _), Answer::Final(Outcome::Stopped(stop))) => {
                self.texts.insert(id, Some(stop.text));
            }
            (Purpose::Text(_, true), _) => self.is_library_unavailable = true,
            (_, refusal) => {
                settled(refusal)?;
                return Err("UNAVAILABLE a shard's answer does not fit the request".into());
            }
        }
        Ok(())
    }

    pub fn memory(&self) -> usize {
        let texts = self
            .texts
            .iter()
            .map(|((id, _), text)| id.len() + text.as_deref().map_or(0, <[u8]>::len));
        texts.chain(self.snapshots.values().map(Snapshot::memory)).sum()
    }
}

fn is_too_wide(answer: &Answer) -> bool {
    match answer {
        Answer::Snapshot { outputs, .. } => outputs.has_failed(Reason::TooLarge),
        _ => *answer == Answer::Unavailable,
    }
}
