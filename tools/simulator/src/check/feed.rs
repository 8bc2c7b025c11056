//! The change feed and each key's history, against the replay of the true commits.
//!
//! A consumer has no state but its cursor, so each page is judged by itself. It must hold exactly the
//! commits between its two cursors, each one whole, and each change must fit the replayed values.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob, HashMap, HashSet, Timestamp,
    collections::{List, OrderedKind, SortedSet},
    control::ControlRequest,
    coverage,
    history::{
        Change, Edit, FeedPage, HistoryAnswer, HistoryRequest, KeyChanges, KeyCursor, KeyQuery,
        OldValue, Partition, Position, Start, Target, TimeBucket, Transaction,
    },
    integer,
    request::{Answer, Outcome, Request},
    step::UnixMillis,
};

use super::{Replay, lists, sequential::Value, sorted_sets};
use crate::{
    history::{Call, Commit},
    promise::{Promise, Verdict, ensure},
    rng::{Time, millis_of, seconds, wall_time},
    workload::feed::is_configure,
};

struct FeedCheck<'a> {
    replay: &'a Replay<'a>,
    commits: BTreeMap<Timestamp, Vec<Commit>>,
    /// History was on, and had lost nothing, from when it was first enabled until it was next set.
    intact: std::ops::Range<Time>,
    /// When the first page was asked for, of the key's history that each cursor belongs to.
    walks: HashMap<(&'a Blob, String), Time>,
    ids: HashSet<&'a Blob>,
}

impl Replay<'_> {
    pub(super) fn check_feed(&self) -> Verdict {
        let calls = || self.calls.iter().enumerate().skip(self.history.judged);
        let mut commits: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.history
            .commits()
            .for_each(|commit| commits.entry(commit.at).or_default().push(commit));
        let intact = intact_period(&self.calls[self.history.judged..]);
        let (walks, ids) = Default::default();
        let mut check = FeedCheck { replay: self, commits, intact, walks, ids };
        for (number, call) in calls() {
            crate::campaign::heartbeat();
            if let (Request::History(request), Some((heard, Answer::History(answer)))) =
                (&call.request, &call.heard)
            {
                check.judge(call, *heard, request, answer).map_err(|violation| {
                    Promise::WholeFeed.broken(format!("call {number}: {}", violation.detail))
                })?;
            }
        }
        check.check_outcomes_are_recorded(self.history.feed_audited)
    }
}

/// From the answer to the first `Configure` until the first that sets something else is sent.
fn intact_period(calls: &[Call]) -> std::ops::Range<Time> {
    // A restore makes history begin again, so what was set before it ended promises nothing.
    let is_restore = |call: &Call| {
        matches!(call.request, Request::Control { control: ControlRequest::Restore(..), .. })
    };
    let restores = calls.iter().filter(|call| is_restore(call));
    let answered = restores.filter_map(|call| Some(call.heard.as_ref()?.0)).max();
    let earlier = calls.iter().rev().skip_while(|call| !is_restore(call));
    let mut too_early = earlier.chain(calls.iter().filter(|call| Some(call.sent) < answered));
    if too_early.any(|call| is_configure(&call.request)) {
        return Time::NEVER..Time::NEVER;
    }
    let mut settings = calls.iter().filter(|call| is_configure(&call.request)).peekable();
    let first = settings.peek().map(|call| &call.request);
    let end = settings.clone().find(|call| Some(&call.request) != first);
    let answered = |call: &Call| match &call.heard {
        Some((heard, Answer::History(answer))) => {
            matches!(**answer, HistoryAnswer::Status(it) if it.retain_seconds > 3).then_some(*heard)
        }
        _ => None,
    };
    settings.find_map(answered).unwrap_or(Time::NEVER)..end.map_or(Time::NEVER, |call| call.sent)
}

impl<'a> FeedCheck<'a> {
    fn judge(
        &mut self,
        call: &Call,
        heard: Time,
        request: &'a HistoryRequest,
        answer: &'a HistoryAnswer,
    ) -> Verdict {
        let is_intact = self.intact.contains(&call.sent) && self.intact.contains(&heard);
        match (request, answer) {
            (HistoryRequest::Changes(start, partition), HistoryAnswer::Changes(page)) => {
                self.check_page(call.sent, *start, *partition, page, is_intact)
            }
            (HistoryRequest::Key(query), HistoryAnswer::Key(transactions, next, _)) => {
                self.check_key(call.sent, query, transactions, next.as_ref(), is_intact)
            }
            (HistoryRequest::Configure(_), HistoryAnswer::Status(_))
            | (HistoryRequest::Changes(Start::Since(_), _), HistoryAnswer::TooOld) => Ok(()),
            (_, HistoryAnswer::TooOld | HistoryAnswer::Off) if !is_intact => {
                coverage::reached("history: a consumer is refused");
                Ok(())
            }
            _ => Err(Promise::WholeFeed.broken(format!("{request:?} got {answer:?}"))),
        }
    }

    fn check_page(
        &mut self,
        sent: Time,
        start: Start,
        partition: Partition,
        FeedPage { transactions, next, head, .. }: &'a FeedPage,
        is_intact: bool,
    ) -> Verdict {
        let is_own = |at| partition.first_from(TimeBucket::of(at)) == TimeBucket::of(at);
        let (after, not_before) = match start {
            Start::After(cursor) | Start::Onward(cursor) => (Some(cursor.after), cursor.not_before),
            Start::Since(time) => (None, Some(time)),
            Start::Oldest | Start::Now => (None, None),
        };
        let (mut last, mut shown) = (after.unwrap_or_default(), BTreeSet::new());
        for transaction @ Transaction { position, .. } in transactions {
            let is_in_order = last < *position && *position <= next.after && is_own(position.at);
            ensure!(is_in_order, WholeFeed, "{position:?} follows {last:?}, up to {next:?}");
            last = *position;
            shown.extend(self.check_transaction(transaction)?);
        }
        ensure!(last <= next.after, WholeFeed, "the cursor goes back to {next:?}");
        let is_early = transactions.first().is_some_and(|first| Some(first.time) < not_before);
        ensure!(!is_early, WholeFeed, "the feed starts before {not_before:?}");

        // Without a cursor, the start is known only by what the page holds.
        let first = transactions.first().map_or(next.after, |first| first.position);
        let from = after.filter(|_| not_before.is_none()).unwrap_or(first);
        let is_from_oldest = start == Start::Oldest && is_intact;
        let since = not_before.filter(|_| is_intact && self.replay.history.skew < seconds(1));
        let lowest = if is_from_oldest || since.is_some() { Timestamp(0) } else { from.at };
        for commit in self.commits.range(lowest..=next.after.at).flat_map(|(_, all)| all) {
            let (least, most) = self.bounds_of(commit);
            let is_after = least > from
                || is_from_oldest && self.was_sent_while_intact(commit)
                || since.is_some_and(|it| Some(it) <= self.earliest_time(commit))
                    && Some(least) > after;
            let is_due = is_after && most <= next.after && is_own(commit.at);
            let is_missed = is_due && !shown.contains(&commit.call) && self.has_effect(commit);
            ensure!(!is_missed, WholeFeed, "{commit:?} is missing between {from:?} and {next:?}");
        }
        let Some(head) = head else {
            ensure!(matches!(start, Start::Onward(_)), WholeFeed, "{start:?} is given no head");
            return Ok(());
        };
        for timeline in self.replay.keys.values() {
            let missed = timeline.missed(None, head.at, sent);
            ensure!(missed.is_none(), WholeFeed, "the head {head:?} is below {missed:?}");
        }
        Ok(())
    }

    fn check_key(
        &mut self,
        sent: Time,
        KeyQuery { key, cursor, count }: &'a KeyQuery,
        transactions: &'a [Transaction],
        next: Option<&KeyCursor>,
        is_intact: bool,
    ) -> Verdict {
        let began = cursor.as_ref().map_or(sent, |it| self.walks[&(key, it.to_text())]);
        if let Some(next) = next {
            let known = self.walks.entry((key, next.to_text())).or_insert(began);
            *known = began.min(*known);
        }
        let before = cursor.as_ref().map_or(Position::end_of(Timestamp(u64::MAX)), |it| it.before);
        let (mut last, mut shown) = (before, BTreeSet::new());
        for transaction @ Transaction { position, keys, .. } in transactions {
            let is_right = *position < last && keys.iter().any(|it| it.key == *key);
            ensure!(is_right, WholeFeed, "{transaction:?} follows {last:?} for {key:?}");
            last = *position;
            shown.extend(self.check_transaction(transaction)?);
        }
        ensure!(transactions.len() <= usize::from(*count), WholeFeed, "the page is too long");
        let Some(timeline) = self.replay.keys.get(key) else { return Ok(()) };
        let newest_shown =
            cursor.as_ref().map(|it| it.before).or(transactions.first().map(|it| it.position));
        for version in timeline.later_than(Timestamp(0)) {
            let commit = self.commits[&version.at].iter().find(|it| it.call == version.call);
            let commit = commit.expect("a version is a commit's");
            let (least, most) = self.bounds_of(commit);
            let is_last_page = next.is_none() && is_intact && self.was_sent_while_intact(commit);
            // A commit that was still in flight may be left out only above all that has been shown.
            let is_owed = version.known < began || newest_shown.is_some_and(|it| most < it);
            let is_due = is_owed && most < before && (least > last || is_last_page);
            let (old, new) = timeline.around(commit.at, commit.call);
            let is_missed = is_due && old != new && !shown.contains(&commit.call);
            ensure!(!is_missed, WholeFeed, "the history of {key:?} lacks {commit:?}");
        }
        Ok(())
    }

    /// Checks that it is all of one commit, and returns that commit's call, or else is an abort or the merge of a tail.
    fn check_transaction(
        &mut self,
        transaction: &'a Transaction,
    ) -> Result<Option<usize>, crate::Violation> {
        let Transaction { position, receipt, keys, .. } = transaction;
        let (id, outcome) = receipt.as_ref().map(|(id, it)| (id, &it.outcome)).unzip();
        self.ids.extend(id);
        let heard = id.and_then(|id| self.replay.outcomes.get(id)).map(|(_, heard)| *heard);
        ensure!(heard.is_none() || heard == outcome, WholeFeed, "{receipt:?} was {heard:?}");
        let is_it = |commit: &&Commit| match &self.replay.calls[commit.call] {
            call if call.expiry.is_some() => {
                let is_other = |it: &Commit| Position::of(it.attempt, it.at) == *position;
                keys.iter().any(|it| it.key == call.steps()[0].key)
                    && !self.commits[&position.at].iter().any(is_other)
            }
            _ => Position::of(commit.attempt, commit.at) == *position,
        };
        let Some(commit) = self.commits.get(&position.at).into_iter().flatten().find(is_it) else {
            if let ([own], None) = (&keys[..], receipt)
                && self.replay.history.merges.contains_key(&(own.key.clone(), position.at))
            {
                let value = self.replay.keys[&own.key].value_at(position.at);
                return check_changes(transaction, &own.key, (value, value)).map(|()| None);
            }
            let is_abort = matches!(outcome, Some(Outcome::Aborted(_) | Outcome::Stopped(_)))
                && keys.is_empty();
            ensure!(is_abort, WholeFeed, "{transaction:?} never committed");
            return Ok(None);
        };
        let call = &self.replay.calls[commit.call];
        ensure!(id == call.id(), WholeFeed, "{transaction:?} is {:?}", call.id());
        let is_too_early = Some(transaction.time) < self.earliest_time(commit);
        ensure!(!is_too_early, WholeFeed, "{transaction:?} was sent at {:?}", call.sent);
        let named = self.replay.keys_of(call);
        ensure!(keys.iter().all(|it| named.contains(&it.key)), WholeFeed, "{keys:?} has others");
        for key in named {
            check_changes(transaction, key, self.replay.keys[key].around(commit.at, commit.call))?;
        }
        Ok(Some(commit.call))
    }

    /// A backup needs every outcome, the aborted ones too.
    fn check_outcomes_are_recorded(&self, audited: Time) -> Verdict {
        if !self.intact.contains(&audited) {
            return Ok(());
        }
        let early = self.replay.calls.iter().filter(|call| call.sent <= self.intact.start);
        let early: HashSet<_> = early.filter_map(Call::id).collect();
        let mut ids = self.replay.outcomes.iter().filter(|(_, (heard, _))| *heard < audited);
        let missing = ids.find(|(id, _)| !self.ids.contains(*id) && !early.contains(*id));
        ensure!(missing.is_none(), WholeFeed, "the feed lacks the outcome {missing:?}");
        Ok(())
    }

    /// The least and the most that its position can be. An expiry's tag is not known.
    fn bounds_of(&self, commit: &Commit) -> (Position, Position) {
        match self.replay.calls[commit.call].expiry {
            Some(_) => (Position { at: commit.at, tag: 0 }, Position::end_of(commit.at)),
            None => {
                (Position::of(commit.attempt, commit.at), Position::of(commit.attempt, commit.at))
            }
        }
    }

    /// The least that the commit's wall time can be, if that is known.
    fn earliest_time(&self, commit: &Commit) -> Option<UnixMillis> {
        let (history, call) = (self.replay.history, &self.replay.calls[commit.call]);
        let is_known = !history.has_lost_time && call.expiry.is_none();
        // A node that hears no other clock for a while goes by its monotonic clock, which drifts.
        let margin =
            history.skew.as_millis() as i64 + if history.has_steady_clocks { 1 } else { 1000 };
        is_known.then(|| millis_of(wall_time(call.sent)) - margin)
    }

    fn was_sent_while_intact(&self, commit: &Commit) -> bool {
        let call = &self.replay.calls[commit.call];
        // An expiry is noticed when it is proposed, which is a moment after it took its timestamp.
        call.expiry.is_none() && self.intact.contains(&call.sent)
    }

    fn has_effect(&self, commit: &Commit) -> bool {
        let call = &self.replay.calls[commit.call];
        let changes = |key| {
            let (old, new) = self.replay.keys[key].around(commit.at, commit.call);
            old != new
        };
        call.id().is_some() || self.replay.keys_of(call).into_iter().any(changes)
    }
}

/// Checks that a transaction's changes take a key from one value to the other.
fn check_changes(transaction: &Transaction, key: &Blob, (old, new): (&Value, &Value)) -> Verdict {
    let own = || transaction.keys.iter().filter(|it| it.key == *key);
    let replay = |tail| own().try_fold(old.clone(), |value, it| apply(value, it, tail));
    // The model does not know how many of a list's last elements were in its tail.
    let merged = own().flat_map(|it| &it.changes).filter(|it| leaves_tail(it).is_some());
    let (merged, most) =
        (merged.count(), if let Value::List(all) = old.bare() { all.len() } else { 0 });
    let mut longer = (merged + 1..=most).take_while(|_| merged > 0).map(replay);
    let replayed = replay(merged)
        .filter(|it| it == new)
        .or_else(|| longer.find(|it| it.as_ref() == Some(new))?)
        .or_else(|| replay(merged));
    ensure!(
        replayed.as_ref() == Some(new),
        WholeFeed,
        "{transaction:?} takes {key:?} from {old:?} to {replayed:?}, and not {new:?}"
    );
    Ok(())
}

/// What a consumer makes of a key, unless one of the changes does not fit it. If it is a list, so many
/// of its elements were in its tail.
fn apply(
    value: Value,
    KeyChanges { changes, expiry, .. }: &KeyChanges,
    tail: usize,
) -> Option<Value> {
    let (value, expires) = match value {
        Value::Expiring(value, at) => (*value, Some(at)),
        value => (value, None),
    };
    let (was, expires_now) = expiry.unwrap_or((expires, expires));
    let (value, mut tail) = value.without_last(tail)?;
    for before in changes.iter().filter_map(leaves_tail) {
        let first = (!tail.is_empty()).then(|| tail.remove(0))?;
        (*before == OldValue::Omitted || *before == OldValue::Value(first)).then_some(())?;
    }
    tail.extend(changes.iter().filter_map(|it| in_tail(it)?.1.clone()));
    let mut others = changes.iter().filter(|it| in_tail(it).is_none());
    let value =
        others.try_fold(value, apply_change).filter(|_| was == expires)?.followed_by(&tail)?;
    Some(match expires_now {
        Some(at) => Value::Expiring(Box::new(value), at),
        None => value,
    })
}

/// What a row in a list's tail was and has become.
fn in_tail(Change { target, edit }: &Change) -> Option<(&OldValue, &Option<Blob>)> {
    match (target, edit) {
        (Target::Row { kind: List::KIND, place, name }, Edit::Replace { before, after }) => {
            lists::is_in_tail(*place, name).then_some((before, after))
        }
        _ => None,
    }
}

fn leaves_tail(change: &Change) -> Option<&OldValue> {
    Some(in_tail(change)?.0).filter(|before| **before != OldValue::Absent)
}

fn apply_change(value: Value, Change { target, edit }: &Change) -> Option<Value> {
    let exists = value != Value::Missing;
    let edited = |old: Option<&Blob>| match edit {
        Edit::Add(amount) => {
            let sum = i128::from(old.map_or(Some(0), |old| integer(old))?) + amount;
            Some(Some(Blob::from(i64::try_from(sum).ok()?)))
        }
        Edit::Replace { before: OldValue::Absent, after } => old.is_none().then(|| after.clone()),
        Edit::Replace { before: OldValue::Value(it), after } => {
            (old == Some(it)).then(|| after.clone())
        }
        Edit::Replace { before: OldValue::Omitted, after } => exists.then(|| after.clone()),
    };
    let string = |text: Option<Blob>| text.map_or(Value::Missing, Value::String);
    match (target, value) {
        (Target::Key, Value::String(text)) => edited(Some(&text)).map(string),
        (Target::Key, Value::Missing) => edited(None).map(string),
        (Target::Key, _) if matches!(edit, Edit::Replace { before: OldValue::Omitted, .. }) => {
            edited(None).map(string)
        }
        (Target::Field(name), value @ (Value::Hash(_) | Value::Missing)) => {
            let mut fields = if let Value::Hash(fields) = value { fields } else { BTreeMap::new() };
            let new = edited(fields.remove(name).as_ref())?;
            fields.extend(new.map(|new| (name.clone(), new)));
            Some(if fields.is_empty() { Value::Missing } else { Value::Hash(fields) })
        }
        (Target::Member(name), value @ (Value::Set(_) | Value::Missing)) => {
            let mut members =
                if let Value::Set(members) = value { members } else { BTreeSet::new() };
            let new = edited(members.remove(name).then(Blob::default).as_ref())?;
            members.extend(new.map(|_| name.clone()));
            Some(if members.is_empty() { Value::Missing } else { Value::Set(members) })
        }
        (_, value) if target.is_private() => Some(value),
        (
            Target::Row { kind: SortedSet::KIND, name, .. },
            value @ (Value::SortedSet(_) | Value::Missing),
        ) => {
            let mut scores = if let Value::SortedSet(it) = value { it } else { BTreeMap::new() };
            if let Some(new) = edited(scores.remove(name).map(sorted_sets::stored).as_ref())? {
                scores.insert(name.clone(), sorted_sets::parse_stored(&new)?);
            }
            Some(Value::of_scores(scores))
        }
        (Target::Row { kind: List::KIND, name, .. }, value @ (Value::List(_) | Value::Missing)) => {
            let mut all = if let Value::List(all) = value { all } else { BTreeMap::new() };
            let position = integer(name)?;
            let new = edited(all.remove(&position).as_ref())?;
            all.extend(new.map(|new| (position, new)));
            Some(Value::of_positions(all))
        }
        _ => None,
    }
}
