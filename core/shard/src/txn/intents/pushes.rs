//! Asking how an intent's attempt has ended.
//!
//! A *lookup* changes nothing, and is made for a reader. A *push* aborts the attempt unless it has
//! decided, and is made when its coordinator seems dead. With each push the coordinator is asked too, in
//! case it is the anchor that is lost. In case both are, so is the shard of the transaction's ID, once a push has
//! gone unanswered. That shard is often the anchor, and must load the receipt.

use tallyport_model::{
    Blob, Clock, Instant, Slot,
    collections::{FieldKey, List, OrderedKind},
    coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, CheckStatus, ToCoordinator, ToShard},
};

use super::{Intent, Intents, PendingLookup};
use crate::{
    Tuning,
    limits::records::MAX_BACKOFF,
    locks::{HolderStatus, LockHolder, Mode},
    mvcc::{cache::Cache, key::Key},
    outbox::Letter,
    txn::context::TxnContext,
};

/// What a sweep has found to do.
pub struct Due {
    /// The intents whose [loose keys](super::loose) are to be dropped first.
    pub stranded: Vec<Attempt>,
    /// Those to push, each with its last push and whether it is in nobody's way.
    overdue: Vec<(Option<Instant>, bool, Attempt)>,
    /// Those that readers wait for.
    awaited: Vec<Attempt>,
    /// Those that keep a list's long tail from being merged.
    appending: Vec<Attempt>,
    /// Those that an earlier leader logged, that writers wait for, and that it is too soon to push.
    inherited: Vec<Attempt>,
    /// When a sweep may next find anything to do, if nobody waits for any of the intents.
    pub next: Option<Instant>,
}

impl Intent {
    /// Whether it has been pushed in vain for so long that waiting for it is pointless.
    pub(super) fn has_ignored_pushes(&self, now: Instant, tuning: &Tuning) -> bool {
        self.pushed.is_some_and(|(first, _)| first + tuning.stuck <= now)
    }

    /// Whether it may yet commit before some of the elements in a long tail.
    fn holds_up_tail(&self, cache: &Cache) -> bool {
        let has_long_tail = |key: &Key| {
            let is_long = |header| List::has_long_tail(header, key.value.fields() as u64);
            key.meta.kind == List::KIND && key.fields.row(&FieldKey::at(0)).is_some_and(is_long)
        };
        let mut shared = self.requests.iter().filter(|it| it.mode == Mode::WriteField);
        self.holder.commits_above.is_some()
            && self.commit.is_none()
            && shared.any(|it| has_long_tail(&cache[it.lock.key]))
    }
}

impl Intents {
    /// Asks the anchor about an intent that holds up readers. One lookup at a time serves all of
    /// the readers that were waiting when it was first sent.
    pub(in crate::txn) fn look_up(
        &mut self,
        attempt: Attempt,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let Some(intent) = self.open.get(&attempt) else { return };
        let commits_above = intent.holder.commits_above.unwrap_or_default();
        let written = intent.requests.iter().filter(|request| request.mode.writes());
        let mut locks = written.filter_map(|request| ctx.locks.get(&request.lock));
        if locks.any(|lock| lock.wants_lookup(commits_above)) {
            self.send_lookup(attempt, clock, ctx);
        }
    }

    /// If the attempt is undecided, this sees to it that it commits after the present moment.
    fn send_lookup(&mut self, attempt: Attempt, clock: &Clock, ctx: &mut TxnContext) {
        let (Some(intent), now) = (self.open.get_mut(&attempt), clock.now()) else { return };
        if intent.lookup.is_some_and(|lookup| lookup.sent + ctx.tuning.resend > now) {
            return;
        }
        *ctx.serial += 1;
        let fresh = PendingLookup { serial: *ctx.serial, at: clock.reading(), sent: now };
        let lookup = intent.lookup.get_or_insert(fresh);
        lookup.sent = now;
        let PendingLookup { serial, at, .. } = *lookup;
        let message =
            ToShard::CheckStatus(CheckStatus { attempt, asker: intent.participant, at, serial });
        ctx.outbox.send(Letter::Tell { to: intent.anchor, message, routine: false });
        ctx.counters.lookups += 1;
    }

    pub(in crate::txn) fn push(&mut self, attempt: Attempt, now: Instant, ctx: &mut TxnContext) {
        let Some(intent) = self.open.get_mut(&attempt) else { return };
        if intent.pushed.is_some_and(|(_, last)| last + ctx.tuning.resend > now) {
            return;
        }
        let is_repeated = intent.pushed.is_some();
        intent.pushed = Some((intent.pushed.map_or(now, |(first, _)| first), now));
        let message = ToShard::Push { attempt, asker: intent.participant };
        ctx.outbox.send(Letter::Tell { to: intent.anchor, message, routine: false });
        // mutant: coordinator_is_asked
        ask_coordinator(attempt, intent, ctx);
        // mutant: check_receipt
        if is_repeated && let Some(id) = intent.far_id.get().map(Blob::new) {
            let (to, asker) = (Slot::of(&id), intent.participant);
            let message = ToShard::CheckReceipt { attempt, asker, id };
            ctx.outbox.send(Letter::Tell { to, message, routine: false });
        }
        ctx.counters.pushes += 1;
    }

    /// Finds the attempts that have stood too long, whether or not anyone wants their keys.
    pub(in crate::txn) fn find_due(&mut self, clock: &Clock, ctx: &mut TxnContext) -> Due {
        let now = clock.now();
        let (mut overdue, mut awaited, mut stranded) = (Vec::new(), Vec::new(), Vec::new());
        let (mut inherited, mut appending, mut next) = (Vec::new(), Vec::new(), None::<Instant>);
        self.is_patient = false;
        for (&attempt, intent) in &mut self.open {
            let is_troubled = intent.pushed.is_some() || intent.commit.is_some();
            let due = if is_troubled { now } else { intent.suspect_at };
            next = Some(next.map_or(due, |next| next.min(due)));
            // mutant: loose_keys_dropped
            let may_drop = intent.tied.is_some() && intent.commit.is_none();
            let has_given_up = may_drop
                && intent.pushed.is_some()
                && intent.patience.has_run_out(now, ctx.tuning, ctx.outbox);
            self.is_patient |= may_drop && !has_given_up && intent.holder.is_inherited;
            // mutant: loose_keys_wanted
            if has_given_up && (intent.is_awaited || intent.is_queued_for(ctx.locks)) {
                stranded.push(attempt);
                continue;
            }
            // mutant: stuck_keys
            let is_stuck = intent.has_ignored_pushes(now, ctx.tuning);
            // mutant: overdue_sharer_is_passed
            let is_overdue = is_stuck && ctx.tuning.is_overdue(attempt, clock);
            let status = if is_overdue { HolderStatus::Overdue } else { HolderStatus::Stuck };
            if is_stuck && !may_drop && intent.holder.status < status {
                let mark = |holder: &mut LockHolder| holder.status = status;
                ctx.locks.update(&mut intent.holder, &intent.requests, mark);
            }
            let last_push = intent.pushed.map(|(_, last)| last);
            let push_at = last_push.map_or(intent.suspect_at, |last| last + ctx.tuning.resend);
            if push_at + ctx.tuning.grace <= now {
                let harmless = !intent.is_queued_for(ctx.locks);
                // Only a push for which nobody waits backs off.
                let backoff = |(first, last): (Instant, Instant)| {
                    last + (last - first).min(ctx.tuning.resend * MAX_BACKOFF)
                };
                if !harmless || intent.pushed.is_none_or(|pushed| backoff(pushed) <= now) {
                    // mutant: suspicion
                    overdue.push((last_push, harmless, attempt));
                }
            } else if intent.holder.is_inherited
                && intent.pushed.is_none()
                && intent.is_queued_for(ctx.locks)
            {
                inherited.push(attempt);
            }
            if intent.lookup.is_some() {
                awaited.push(attempt);
            }
            // mutant: slow_append_is_passed
            if intent.arrived + ctx.tuning.sweep <= now && intent.holds_up_tail(ctx.cache) {
                appending.push(attempt);
            }
        }
        stranded.sort_unstable();
        Due { stranded, overdue, awaited, appending, inherited, next }
    }

    /// Sends the pushes and the lookups that are due.
    pub(in crate::txn) fn ask_anchors(
        &mut self,
        Due { mut overdue, awaited, appending, inherited, .. }: Due,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let now = clock.now();
        // Those never pushed go first, and among them those that are in somebody's way.
        overdue.sort_unstable();
        // mutant: cap_pushes
        for (.., attempt) in overdue.into_iter().take(ctx.tuning.cleanup_budget) {
            coverage::reached("an overdue intent is pushed");
            self.push(attempt, now, ctx);
        }
        for attempt in awaited {
            self.look_up(attempt, clock, ctx);
        }
        for attempt in appending.into_iter().take(ctx.tuning.cleanup_budget) {
            coverage::reached("a list's tail asks to pass a slow append");
            self.send_lookup(attempt, clock, ctx);
        }
        // The last leader may have taken the Resolve or the Release with it. Asking aborts nothing.
        for attempt in inherited.into_iter().take(ctx.tuning.cleanup_budget) {
            coverage::reached("a new leader asks a coordinator about an intent that is in the way");
            ask_coordinator(attempt, &self.open[&attempt], ctx);
        }
    }

    pub fn wound_younger_holders(&mut self, now: Instant, ctx: &mut TxnContext) {
        for victim in ctx.locks.take_holders_to_wound(now) {
            // mutant: wound
            self.wound(victim, now, ctx);
        }
    }

    pub(in crate::txn) fn wound(&mut self, attempt: Attempt, now: Instant, ctx: &mut TxnContext) {
        CpuCost::EntryVisited.count();
        let intent = self.open.get_mut(&attempt).expect("a lock goes with its intent");
        if intent.holder.status != HolderStatus::Running {
            return;
        }
        coverage::reached("an older waiter wounds a holder");
        let wound = |holder: &mut LockHolder| holder.status = HolderStatus::Wounded;
        ctx.locks.update(&mut intent.holder, &intent.requests, wound);
        // The coordinator of an inherited intent has probably given it up, or is gone.
        if intent.holder.is_inherited {
            return self.push(attempt, now, ctx);
        }
        let message = ToCoordinator::Wound { attempt };
        ctx.outbox.send(Letter::Reply { to: intent.coordinator, message });
    }

    /// Takes the anchor's answer to the lookup that has this serial number.
    pub(in crate::txn) fn note_undecided(
        &mut self,
        attempt: Attempt,
        serial: u64,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let Some(intent) = self.open.get_mut(&attempt) else { return };
        // This is no answer for a reader that came after the lookup was sent, which may have
        // started after the commit was acknowledged. Its position is above the lookup's.
        // mutant: undecided_serial
        if let Some(lookup) = intent.lookup.take_if(|lookup| lookup.serial == serial) {
            coverage::reached("a reader passes an undecided intent");
            // mutant: undecided_arrival
            let raise = |holder: &mut LockHolder| holder.commits_above = Some(lookup.at);
            ctx.locks.update(&mut intent.holder, &intent.requests, raise);
            self.look_up(attempt, clock, ctx);
        }
    }
}

fn ask_coordinator(attempt: Attempt, intent: &Intent, ctx: &mut TxnContext) {
    let message = ToCoordinator::StatusWanted { attempt, participant: intent.participant };
    ctx.outbox.send(Letter::Reply { to: intent.coordinator, message });
}
