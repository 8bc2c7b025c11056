//! The lock table's check of its own consistency.
//!
//! It starts from the intents and the jobs, and not from the table's indexes, and it states each
//! rule afresh, so that it does not share the mistakes of the code that it checks.

use tallyport_model::{HashMap, Instant, consistency::Consistency, verify};

use super::{
    HolderStatus, Lock, LockHolder, LockId, LockRequest, LockTable, LockWaiter, Mode, Owner,
};
use crate::locks::lock::Users;

impl LockTable {
    /// Checks the table against every request that is held, and every request that is queued with
    /// whether its job sleeps on it. Timers that were due before `now` must have been run.
    pub fn verify<'a>(
        &self,
        held: impl Iterator<Item = (&'a LockHolder, &'a LockRequest)>,
        queued: impl Iterator<Item = (LockWaiter, &'a LockRequest, bool)>,
        now: Instant,
    ) -> Consistency {
        let mut users = HashMap::<&LockId, Users>::default();
        held.for_each(|it| users.entry(&it.1.lock).or_default().holders.push(it));
        queued.for_each(|it| users.entry(&it.1.lock).or_default().waiters.push(it));
        for (id, lock) in &self.locks {
            let users = users.remove(id).unwrap_or_default();
            self.verify_lock(id, lock, &users, now).map_err(|fault| format!("{id:?}: {fault}"))?;
        }
        let mut holds = 0;
        for (id, users) in &users {
            self.verify_light(id, users).map_err(|fault| format!("{id:?}: {fault}"))?;
            holds += users.holders.len();
        }
        verify!(holds == self.light.count(), "a light hold has no intent");
        let to_wake = self.locks.values().filter(|lock| lock.is_to_wake).count();
        verify!(to_wake == self.to_wake.len(), "the list of locks to wake is wrong");
        Ok(())
    }

    /// Checks a lock that is in use and is not in the table.
    fn verify_light(&self, id: &LockId, users: &Users) -> Consistency {
        let is_inflated = self.locks.contains_key(&LockId::whole(id.key));
        verify!(users.waiters.is_empty() && !is_inflated, "it is in use and not in the table");
        for (holder, request) in &users.holders {
            let is_held = self.light.on(id.key).any(|hold| {
                (&hold.request.lock, hold.request.mode) == (id, request.mode)
                    && (hold.holder.owner, hold.holder.commits_above)
                        == (holder.owner, holder.commits_above)
            });
            let is_plain = holder.status == HolderStatus::Running && !holder.is_inherited;
            verify!(is_held && is_plain, "{holder:?} has no hold that stands for it");
        }
        users.verify_holders_are_compatible()
    }

    fn verify_lock(&self, id: &LockId, lock: &Lock, users: &Users, now: Instant) -> Consistency {
        verify!(self.light.may_be_inflated(id.key), "it cannot be found");
        lock.verify(users)?;
        users.verify_holders_are_compatible()?;
        if !lock.is_to_wake {
            users.verify_blocked_requests_have_cause()?;
        }
        let Some((waiter, holder)) = users.find_unwounded() else { return Ok(()) };
        let is_on_time = |due: Instant| {
            // A delegation's grace runs from when its first member was granted the counter.
            let is_spared =
                lock.is_in_delegation_grace(Instant(due.0.saturating_sub(1)), self.grace.delegated);
            now <= due && (due <= now + self.grace.ordinary || is_spared)
        };
        let timer = lock.wound_due.filter(|&due| self.wound_timers.contains(&(due, id.clone())));
        verify!(
            timer.is_some_and(is_on_time),
            "{waiter:?} waits behind the younger {holder:?}, which it is not about to wound"
        );
        Ok(())
    }
}

impl Users<'_> {
    /// The modes that are held, each with its youngest holder that passes `chosen`.
    fn youngest_holders(&self, chosen: impl Fn(&LockHolder) -> bool) -> Vec<(Mode, Owner)> {
        let youngest = |mode| {
            let holders =
                self.holders.iter().filter(|(it, request)| request.mode == mode && chosen(it));
            Some((mode, holders.map(|(holder, _)| holder.owner).max()?))
        };
        Mode::ALL.into_iter().filter_map(youngest).collect()
    }

    /// A new leader holds the counters of inherited members exclusively, so those may conflict.
    fn verify_holders_are_compatible(&self) -> Consistency {
        let granted = self.youngest_holders(|holder| !holder.is_inherited);
        for (holder, request) in &self.holders {
            for &(mode, other) in granted.iter().filter(|(_, other)| *other != holder.owner) {
                let are_members = (mode, request.mode) == (Mode::Delegated, Mode::Delegated);
                verify!(
                    are_members || !mode.conflicts_with(request.mode),
                    "{other:?} holds it in {mode:?} while {holder:?} holds it in {:?}",
                    request.mode
                );
            }
        }
        Ok(())
    }

    /// A blocked request waits for a holder or an older waiter. Otherwise nothing would ever wake it.
    fn verify_blocked_requests_have_cause(&self) -> Consistency {
        let blocked_requests = self.waiters.iter().filter(|(.., is_asleep)| *is_asleep);
        let Some((oldest, request, _)) = blocked_requests.min_by_key(|(waiter, ..)| waiter.owner)
        else {
            return Ok(());
        };
        let conflicts = |other: Mode| request.queued_mode().conflicts_with(other);
        let mut older = self.waiters.iter().filter(|(it, ..)| it.owner < oldest.owner);
        verify!(
            self.holders.iter().any(|(_, held)| conflicts(held.mode))
                || older.any(|(_, wanted, _)| conflicts(wanted.queued_mode())),
            "{oldest:?} sleeps, although nothing is in its way"
        );
        Ok(())
    }

    /// A waiter, and a younger holder that is in its way and has not been wounded.
    fn find_unwounded(&self) -> Option<(Owner, Owner)> {
        if self.waiters.is_empty() {
            return None;
        }
        let running = self.youngest_holders(|holder| holder.status == HolderStatus::Running);
        self.waiters.iter().find_map(|(waiter, request, _)| {
            let is_in_the_way = |(mode, holder): &&(Mode, Owner)| {
                request.queued_mode().conflicts_with(*mode)
                    && waiter.owner.priority < holder.priority
            };
            running.iter().find(is_in_the_way).map(|(_, holder)| (waiter.owner, *holder))
        })
    }
}
