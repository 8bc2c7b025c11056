//! A shard's [lines](crate::locks::Line): when a lock has one, and the messages that they send.

use std::collections::BTreeMap;

use tallyport_model::{
    Address, Instant, coverage,
    protocol::ToCoordinator,
    room::{Demand, LockName, Room},
};

use super::context::TxnContext;
use crate::{
    locks::{Line, Lock, LockId, Mode, Occupancy},
    outbox::{Letter, Outbox},
};

/// A line does not pin its key, so it goes by the lock's name, and its ID may be out of date.
#[derive(Default)]
pub struct Lines(BTreeMap<LockName, (LockId, Line)>);

impl Lines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a first attempt, which would have to wait for this lock, is to wait in its coordinator
    /// instead. If so, that coordinator is told. `takes_turn` says that it would hold the lock alone.
    pub fn turn_away(
        &mut self,
        from: Address,
        lock: &LockId,
        takes_turn: bool,
        now: Instant,
        ctx: &mut TxnContext,
    ) -> bool {
        let Occupancy { exclusive, free } = occupancy(ctx.locks.get(lock), ctx);
        let is_full = free == 0 || takes_turn && exclusive >= ctx.tuning.max_exclusive_queue;
        if !is_full && (!takes_turn || self.is_empty()) {
            return false;
        }
        let name = name_of(lock, ctx);
        let room = if is_full {
            let new = || (lock.clone(), Line::new(now));
            let (id, line) = self.0.entry(name.clone()).or_insert_with(new);
            id.key = lock.key;
            line.note_full(takes_turn, now);
            line.room_for(0)
        } else {
            match self.0.get(&name) {
                Some((_, line)) if line.would_be_jumped_by(from) => line.room_for(0),
                _ => return false,
            }
        };
        coverage::reached("an attempt is sent back to wait in a lock's line");
        tell(from, &name, room, ctx.outbox);
        true
    }

    /// Takes a coordinator's demand.
    pub fn ask(&mut self, from: Address, demand: Demand, now: Instant, ctx: &mut TxnContext) {
        let Demand { lock: name, requests, waited } = demand;
        let Some((id, line)) = self.0.get_mut(&name) else {
            return tell(from, &name, Room::Open, ctx.outbox);
        };
        let lock = occupancy(find_lock(&name, id, ctx), ctx);
        line.ask(from, requests as usize, waited, lock, now);
        line.serve(lock, now, |to, room| tell(to, &name, room, ctx.outbox));
    }

    /// Waiters may have left this lock, so its line is given their room.
    #[inline]
    pub fn serve(&mut self, id: &LockId, now: Instant, ctx: &mut TxnContext) {
        if self.is_empty() || ctx.cache.get(id.key).is_none() {
            return;
        }
        let (name, lock) = (name_of(id, ctx), occupancy(ctx.locks.get(id), ctx));
        if let Some((known, line)) = self.0.get_mut(&name) {
            known.key = id.key;
            line.serve(lock, now, |to, room| tell(to, &name, room, ctx.outbox));
        }
    }

    /// Lets time pass, and ends the lines that are not needed. Nor is one of any use if the holder's
    /// anchor does not answer, since every request is then refused at once.
    pub fn sweep(&mut self, now: Instant, ctx: &mut TxnContext) {
        self.0.retain(|name, (id, line)| {
            let lock = find_lock(name, id, ctx);
            let is_stuck = lock.is_some_and(|it| it.has_stuck_holder(Mode::Exclusive));
            let lock = occupancy(lock, ctx);
            let mut tell = |to, room| tell(to, name, room, ctx.outbox);
            if is_stuck || line.is_unneeded(2 * lock.free > ctx.tuning.max_admitted, now) {
                line.waiting_coordinators().for_each(|to| tell(to, Room::Open));
                return false;
            }
            line.sweep(now, &mut tell);
            line.serve(lock, now, tell);
            true
        });
    }
}

fn name_of(id: &LockId, ctx: &TxnContext) -> LockName {
    LockName { key: ctx.cache[id.key].name.clone(), field: id.field.clone() }
}

fn find_lock<'a>(name: &LockName, id: &LockId, ctx: &'a TxnContext) -> Option<&'a Lock> {
    ctx.locks.get(id).filter(|_| ctx.cache.get(id.key).is_some_and(|key| key.name == name.key))
}

fn occupancy(lock: Option<&Lock>, ctx: &TxnContext) -> Occupancy {
    let free = ctx.tuning.max_admitted.saturating_sub(lock.map_or(0, Lock::waiting_writers));
    Occupancy { exclusive: lock.map_or(0, Lock::exclusive_waiters), free }
}

fn tell(to: Address, name: &LockName, room: Room, outbox: &mut Outbox) {
    let message = ToCoordinator::Room { lock: Box::new(name.clone()), room };
    outbox.send(Letter::Reply { to, message });
}
