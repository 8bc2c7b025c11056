//! The keys that shards have called hot or contended. Each has a gate for as long as that lasts.
//!
//! A coordinator does not guess what a key's lock can take. The writes of a key are unlimited until its
//! leader puts them in its [`line`](mod@super::line).

use tallyport_model::{HashMap, Instant, Pressure, Slot};

use super::{Admission, Class, Gate, GateId, GateList, Window, line::Line};
use crate::{
    Tuning,
    key_hints::{KeyHash, SlotFilter, hash_of},
    limits::{
        admission_keys::{CONTENDED_QUEUE, MAX_KEYS, NOTEWORTHY_QUEUE},
        window::MIN_LIMIT,
    },
};

#[derive(Default)]
pub struct HotKeys {
    /// The numbers of their gates, for writes and for reads.
    numbers: [HashMap<KeyHash, u16>; 2],
    /// The slots of those keys.
    slots: [SlotFilter; 2],
    /// What is known of each, by that number.
    known: Vec<HotKey>,
    pruned: Instant,
    /// The keys whose lines may have a demand to send.
    pub to_ask: Vec<GateId>,
    /// Whether its neighbours find this node slow.
    is_slow: bool,
    /// Until when no request for a hot key is refused unheard, so that its guards can be tried.
    racing_until: Instant,
}

#[derive(Default)]
pub struct HotKey {
    /// If its lock is full, what its leader has been asked and has said.
    pub line: Option<Box<Line>>,
    /// When a shard last reported it.
    reported: Instant,
    slot: u16,
    /// When a request last waited for its lock, unless that contention is known to be over.
    contended_at: Option<Instant>,
    /// Whether many requests have waited for it at once.
    was_crowded: bool,
}

impl HotKeys {
    #[inline]
    pub fn get(&self, id: GateId) -> Option<&HotKey> {
        let GateId::Key { number, .. } = id else { return None };
        self.known.get(usize::from(number))
    }

    pub fn get_mut(&mut self, id: GateId) -> &mut HotKey {
        let GateId::Key { number, .. } = id else { unreachable!("{id:?} is no key's gate") };
        &mut self.known[usize::from(number)]
    }
}

impl Admission {
    /// Whether a key in this slot may have a gate.
    #[inline(always)]
    pub fn may_be_hot(&self, slot: Slot, is_read: bool) -> bool {
        self.keys.slots[usize::from(is_read)].contains(slot)
    }

    /// Adds this key's gate, if it has one.
    #[inline(never)]
    pub fn add_if_hot(&self, key: &[u8], is_read: bool, gates: &mut GateList) {
        if let Some(&number) = self.keys.numbers[usize::from(is_read)].get(&hash_of(key))
            && !gates.contains(&GateId::Key { number, is_read })
        {
            gates.push(GateId::Key { number, is_read });
        }
    }

    /// A shard has said that a key is hot or contended. Returns its gate, unless there are too many.
    pub fn note_key(&mut self, key: &[u8], is_read: bool, now: Instant) -> Option<GateId> {
        let (hash, table) = (hash_of(key), usize::from(is_read));
        let HotKeys { numbers, slots, known, .. } = &mut self.keys;
        let number = numbers[table].get(&hash).copied().or_else(|| {
            (numbers[table].len() < MAX_KEYS).then(|| {
                let window = match is_read {
                    true => Window::new(&self.bounds[Class::Hot as usize]),
                    false => Window::fixed(f32::INFINITY),
                };
                let place = self.gates.keys.insert((Gate::new(window), is_read));
                known.resize_with(known.len().max(place + 1), HotKey::default);
                known[place] = HotKey { slot: Slot::of(key).0, ..HotKey::default() };
                numbers[table].insert(hash, place as u16);
                // mutant: hot_slots_are_noted
                slots[table].insert(Slot::of(key));
                place as u16
            })
        })?;
        known[usize::from(number)].reported = now;
        Some(GateId::Key { number, is_read })
    }

    /// This many requests wait for a key in its shard. Returns how many wait in all, if it is news that
    /// there are many.
    pub fn note_contention(&mut self, id: GateId, in_shard: u32, now: Instant) -> Option<usize> {
        if in_shard >= CONTENDED_QUEUE {
            self.keys.get_mut(id).contended_at = Some(now);
        }
        if self.is_throttled(id) {
            self.update_throttle(id);
        }
        let waiting = in_shard as usize + self.waiting_at(id);
        let was_crowded = &mut self.keys.get_mut(id).was_crowded;
        (waiting >= NOTEWORTHY_QUEUE && !std::mem::replace(was_crowded, true)).then_some(waiting)
    }

    /// Gives back the permit for a hot key, which was held for so many microseconds.
    #[inline(never)]
    pub fn end_use_of_key(
        &mut self,
        id: GateId,
        (micros, has_run): (u32, bool),
        tuning: &Tuning,
        now: Instant,
    ) {
        if id.is_written_key() {
            // A report of contention comes before the write's end, so this one has met none.
            let contended_at = &mut self.keys.get_mut(id).contended_at;
            if contended_at.take_if(|at| now - *at >= tuning.hot_key_ttl).is_some() {
                self.update_throttle(id);
            }
            if !self.is_throttled(id) {
                return self.release(id, 1);
            }
        } else if has_run {
            self.gates[id].window.adjust(0.0, 1, &self.bounds[Class::Hot as usize], now);
        }
        self.complete(id, (1, 1), micros, tuning, now);
    }

    /// A guard has failed, on workers under this pressure. The losers of a race need no permit, so while
    /// their shards have time to tell them so, they are not refused unheard. Returns whether they have.
    pub fn note_race(&mut self, workers: Pressure, tuning: &Tuning, now: Instant) -> bool {
        let has_time = workers.ratio() < 1.0;
        if has_time {
            self.keys.racing_until = now + tuning.deadline;
        }
        has_time
    }

    pub fn is_racing(&self, now: Instant) -> bool {
        now < self.keys.racing_until
    }

    /// Everybody who wants a contended key would wait for a slow node's round trips. So such a node
    /// sends only the occasional write for it, by which it learns when the contention has ended.
    pub fn set_slow(&mut self, is_slow: bool) {
        if std::mem::replace(&mut self.keys.is_slow, is_slow) != is_slow {
            let mut numbers: Vec<_> = self.keys.numbers[0].values().copied().collect();
            numbers.sort_unstable();
            for number in numbers {
                self.update_throttle(GateId::Key { number, is_read: false });
            }
        }
    }

    pub(super) fn is_throttled(&self, id: GateId) -> bool {
        self.keys.is_slow
            && id.is_written_key()
            && self.keys.get(id).is_some_and(|key| key.contended_at.is_some())
    }

    fn update_throttle(&mut self, id: GateId) {
        let is_throttled = self.is_throttled(id);
        self.gates[id].window.set_limit(if is_throttled { MIN_LIMIT } else { f32::INFINITY });
        if is_throttled {
            self.end_line(id);
        }
    }

    pub(super) fn forget_cold_keys(&mut self, tuning: &Tuning, now: Instant) {
        if now - self.keys.pruned < tuning.hot_key_ttl || self.has_news() {
            return;
        }
        let HotKeys { numbers, slots, known, pruned, .. } = &mut self.keys;
        *pruned = now;
        for (numbers, slots) in numbers.iter_mut().zip(slots) {
            let is_cold = |place: usize| {
                let (gate, _) = &self.gates.keys[place];
                now - known[place].reported >= tuning.hot_key_ttl
                    && gate.window.in_flight() == 0
                    && gate.lane.is_none()
            };
            let cold = numbers.extract_if(|_, number| is_cold(usize::from(*number)));
            // A table's order must not decide which numbers the next keys get.
            let mut cold = Vec::from_iter(cold.map(|(_, number)| usize::from(number)));
            cold.sort_unstable();
            for place in cold {
                self.gates.keys.remove(place);
                known[place].line = None;
            }
            slots.refill(numbers.values().map(|&number| Slot(known[usize::from(number)].slot)));
        }
    }
}
