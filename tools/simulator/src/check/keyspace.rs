//! Requests on all keys at once, and keys that expire together.
//!
//! The steps on all of a shard's keys are judged through the replies that their commands get, for which
//! the [model](super::commands) is given every key.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob, HashMap, Timestamp,
    request::{Answer, Request},
    step::{KeyspaceOp, Op, Output, Step, UnixMillis},
};

use super::{Replay, is_refused_as_large, sequential::Value, timeline::Version};
use crate::{
    history::Call,
    promise::{Verdict, Violation, ensure},
    rng::{Time, millis_of, wall_time},
    statement::Statement,
};

/// A timestamp, together with the later expiries that a snapshot includes.
#[derive(Debug, Clone, Copy)]
pub struct Moment {
    pub at: Timestamp,
    pub expired_through: Option<UnixMillis>,
}

impl Moment {
    pub fn at(at: Timestamp) -> Moment {
        Moment { at, expired_through: None }
    }
}

pub fn is_flush(step: &Step) -> bool {
    matches!(step.op, Op::Keyspace(KeyspaceOp::Flush { .. }))
}

impl<'a> Replay<'a> {
    /// The keys that a call may write or read.
    pub(super) fn keys_of(&self, call: &'a Call) -> BTreeSet<&'a Blob> {
        match call.steps().iter().any(|step| matches!(step.op, Op::Keyspace(_))) {
            true => self.keys.keys().copied().collect(),
            false => call.steps().iter().map(|step| &step.key).collect(),
        }
    }

    /// The keys that the model needs in order to run a statement.
    pub(super) fn keys_for(&self, statement: &'a Statement) -> Vec<&'a Blob> {
        let all = statement.spans_keyspace().then(|| self.keys.keys().copied());
        statement.keys().chain(all.into_iter().flatten()).collect()
    }

    /// A key's value in a snapshot, and the time with which it has expired if that is why it is missing.
    pub(super) fn seen(&self, key: &Blob, moment: Moment) -> (&Value, Option<UnixMillis>) {
        let Some(timeline) = self.keys.get(key) else { return (&Value::Missing, None) };
        let (all, later) = (timeline.later_than(Timestamp(0)), timeline.later_than(moment.at));
        let is_expiry = |version| self.is_expiry(version);
        let value = timeline.value_at(moment.at);
        match &all[..all.len() - later.len()] {
            [.., before, last] if is_expiry(last) => (value, before.value.expires()),
            _ if value.expires() <= moment.expired_through
                && later.first().is_some_and(is_expiry) =>
            {
                (&Value::Missing, value.expires())
            }
            _ => (value, None),
        }
    }

    /// Each snapshot that a read at this timestamp may have been given.
    pub(super) fn moments(&self, call: &'a Call, at: Timestamp) -> Vec<Moment> {
        let keys = self.keys_of(call);
        let is_lone = keys.len() == 1 && !call.reserves_other_keys;
        let latest = Moment { at, expired_through: Some(UnixMillis::MAX) };
        let times = keys.iter().filter(|key| *self.seen(key, Moment::at(at)).0 != Value::Missing);
        let times = times.filter(|_| !is_lone).map(|key| self.seen(key, latest).1);
        let times: BTreeSet<_> = times.chain([None]).collect();
        times.into_iter().map(|expired_through| Moment { at, expired_through }).collect()
    }

    /// The earliest of those snapshots that explains what a read returned.
    pub(super) fn moment_of_read(
        &self,
        number: usize,
        steps: &[Step],
        at: Timestamp,
        outputs: &[Output],
    ) -> Result<Moment, Violation> {
        let keys = self.keys_of(&self.calls[number]);
        let verdicts = self.moments(&self.calls[number], at).into_iter().map(|moment| {
            self.check_snapshot(number, steps, moment, outputs)?;
            self.check_expire_together(number, &keys, moment).map(|()| moment)
        });
        verdicts
            .reduce(|first, next| first.or_else(|broken| next.or(Err(broken))))
            .expect("there is a moment")
    }

    /// An expiry that a read has seen ahead of its timestamp has begun by the time of the answer, and no read
    /// that is sent after that misses it.
    pub(super) fn check_later_expiries(&self) -> Verdict {
        let calls = self.calls.iter().enumerate().skip(self.history.judged);
        let reads = calls.filter_map(|(number, call)| match (&call.request, &call.heard) {
            (Request::Read(_), Some((heard, Answer::Snapshot { at, outputs }))) => {
                (!is_refused_as_large(call)).then_some((number, call.steps(), *heard, *at, outputs))
            }
            _ => None,
        });
        let mut seen: HashMap<&Blob, Vec<(Time, Timestamp)>> = HashMap::default();
        for (number, steps, heard, at, outputs) in reads.clone() {
            crate::campaign::heartbeat();
            if steps.iter().all(|step| self.next_expiry(&step.key, at).is_none()) {
                continue;
            }
            let moment = self.moment_of_read(number, steps, at, &outputs.to_vec())?;
            for Step { key, .. } in steps {
                if let Some(expiry) = self.check_expiry_has_begun(number, key, moment)? {
                    seen.entry(key).or_default().push((heard, expiry));
                }
            }
        }
        for (number, steps, _, at, _) in reads {
            let is_missed = |&(heard, expiry): &_| heard < self.calls[number].sent && at < expiry;
            let back = steps
                .iter()
                .find(|it| seen.get(&it.key).is_some_and(|it| it.iter().any(is_missed)));
            ensure!(back.is_none(), FreshReads, "call {number} missed the expiry for {back:?}");
        }
        Ok(())
    }

    /// If a snapshot includes a later expiry of this key, that had begun when the call was answered, and no commit
    /// between the two used the key. Returns its timestamp.
    pub(super) fn check_expiry_has_begun(
        &self,
        number: usize,
        key: &Blob,
        moment: Moment,
    ) -> Result<Option<Timestamp>, Violation> {
        let heard = self.calls[number].heard.as_ref().map_or(Time::NEVER, |(heard, _)| *heard);
        let is_gone = *self.seen(key, moment).0 == Value::Missing;
        let expiry = self.next_expiry(key, moment.at).filter(|_| is_gone);
        let has_begun = expiry.is_none_or(|it| it.sent <= heard);
        ensure!(has_begun, Durable, "call {number} saw {key:?} expire too soon");
        if let Some(expiry) = expiry {
            let between = self.events.iter().filter(|it| moment.at < it.at && it.at < expiry.at);
            let user = between
                .filter(|event| !event.is_snapshot)
                .find(|event| event.accesses.iter().any(|(step, _)| step.key == *key));
            let user = user.map(|event| event.call);
            ensure!(
                user.is_none(),
                Serializable,
                "call {number} saw {key:?} expire, and missed {user:?}"
            );
        }
        Ok(expiry.map(|it| it.at))
    }

    fn next_expiry(&self, key: &Blob, at: Timestamp) -> Option<&Version> {
        self.keys[key].later_than(at).first().filter(|it| self.is_expiry(it))
    }

    fn is_expiry(&self, version: &Version) -> bool {
        self.calls[version.call].expiry.is_some()
    }

    /// Those of these keys that are there although another with the same time has gone. If most clocks were fast
    /// for a while, one may have gone before that time has truly come, and nothing is promised of the others.
    pub(super) fn outliving_twins<'k>(
        &self,
        number: usize,
        keys: &BTreeSet<&'k Blob>,
        moment: Moment,
    ) -> BTreeSet<&'k Blob> {
        let call = &self.calls[number];
        let now = millis_of(wall_time(call.heard.as_ref().map_or(call.sent, |(heard, _)| *heard)));
        let gone = keys.iter().filter_map(|key| self.seen(key, moment).1);
        let gone: BTreeSet<_> = gone.filter(|&time| time <= now).collect();
        let has_outlived =
            |key: &&&Blob| self.seen(key, moment).0.expires().is_some_and(|it| gone.contains(&it));
        keys.iter().filter(|_| !gone.is_empty()).filter(has_outlived).copied().collect()
    }

    /// None of these keys may outlive another.
    pub(super) fn check_expire_together(
        &self,
        number: usize,
        keys: &BTreeSet<&Blob>,
        moment: Moment,
    ) -> Verdict {
        let left = self.outliving_twins(number, keys, moment).pop_first();
        ensure!(
            left.is_none(),
            WholeReads,
            "call {number} at {moment:?} saw {left:?} outlive its twin"
        );
        Ok(())
    }

    /// The same for a transaction that is about to be replayed. A blind write sees nothing of its key.
    pub(super) fn check_commit_sees_whole_expiries(&self, number: usize) -> Verdict {
        let call = &self.calls[number];
        let is_blind = |step: &&Step| {
            let replaces =
                matches!(step.op, Op::Set { field: None, .. } | Op::Delete { field: None });
            replaces && !step.answered || is_flush(step) || step.script_op().is_some()
        };
        let seeing = || call.steps().iter().filter(|step| !is_blind(step));
        let keys = match seeing().any(|step| step.op == Op::Keyspace(KeyspaceOp::Count)) {
            true => self.keys_of(call),
            false => seeing().map(|step| &step.key).collect(),
        };
        self.check_expire_together(number, &keys, Moment::at(Timestamp(u64::MAX)))
    }

    /// A read of all keys must come after every known commit that created or deleted one.
    pub(super) fn check_keyspace_recency(&self, number: usize, at: Timestamp) -> Verdict {
        let call = &self.calls[number];
        if !call.steps().iter().any(|step| matches!(step.op, Op::Keyspace(_))) {
            return Ok(());
        }
        for (key, timeline) in &self.keys {
            let missed = timeline.later_than(at).iter().find(|version| {
                let (old, new) = timeline.around(version.at, version.call);
                version.known < call.sent && (*old == Value::Missing) != (*new == Value::Missing)
            });
            ensure!(
                missed.is_none(),
                FreshReads,
                "call {number} at {at:?} missed {missed:?} of {key:?}"
            );
        }
        Ok(())
    }
}
