//! A fair queue for the commands that keep finding a key changed.
//!
//! `RENAME`, or a script across shards, reads and then commits only if what it read still holds. On a
//! busy key it never would. So a command that has failed once takes a place in the key's queue, in the
//! order of first starts. Its read is held until it is at the head and no write is pending. Other
//! writers then wait until its own write has committed, and all of them go before the next read. An attempt
//! that fails keeps the place, since the failure has yet to be proved by a read, or the command to run again.
//!
//! A place that is taken for a step on all keys stands for every key that the step counts or lists.
//!
//! Such a command has one [priority](Claimant::priority) in wound-wait, for its reservations and for its
//! commit. It takes the head from a younger command at once, holds back only younger writers, and wounds
//! those of them whose intents its read waits for. So nothing waits for a younger one that is waiting too.
//!
//! A reservation is no lock, and nothing is safe because of it. It ends by itself when its command falls
//! silent, and it holds back only the writers that have time to wait.

mod leading;

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Instant, Slot, coverage,
    protocol::Attempt,
    step::{Claimant, KeyspaceOp, Op, Reservation, Step, StepRef, StepsRef},
};

use super::readers::ReadRequest;
use crate::{
    limits::txn_reservations::{
        MAX_LEASE, MAX_QUEUE_LENGTH, MAX_QUEUES, MAX_TIME_FOR_TURN, PATIENT, WAIT_FOR_INTENTS,
    },
    locks::Owner,
};

#[derive(Default)]
pub struct Reservations {
    queues: Vec<Queue>,
    /// The latest read of each command that is waiting.
    reads: BTreeMap<Claimant, WaitingRead>,
    due: Instant,
}

struct WaitingRead {
    request: ReadRequest,
    steps: Vec<Step>,
    gives_up: Instant,
    /// Whether its command has been at the head of all of its queues.
    has_come_first: bool,
}

struct Place {
    lease: Duration,
    /// Its command can begin nothing after this.
    deadline: Instant,
    /// The steps on all keys that its read has addressed to the queue's key.
    spans: Vec<KeyspaceOp>,
}

/// The commands at the heads of queues for which a writer waits.
#[derive(Clone, Copy, PartialEq)]
pub enum Heads {
    /// For a writer that has just come.
    All,
    /// For one that is about to run, and so has its turn between two commands.
    ThatHaveRead,
}

struct Queue {
    key: Blob,
    field: Option<Blob>,
    places: BTreeMap<Claimant, Place>,
    /// When the lease of the first command ends.
    until: Instant,
    /// The command that was last given its read, and when it was given the first of its turn.
    reader: Option<Claimant>,
    turn_began: Instant,
    /// A command that has less time left than this is given no turn.
    time_for_turn: Duration,
    /// The writes of those commands that have arrived. Each gives up its place if it commits.
    leaving: Vec<(Claimant, Attempt)>,
    /// The jobs that wait for the first command, each with when it stops waiting.
    writers: Vec<(Attempt, Instant)>,
    /// Whether the first command has left since those began to wait.
    has_advanced: bool,
}

impl Queue {
    fn head(&self) -> Option<Claimant> {
        self.places.keys().next().copied()
    }

    fn renew(&mut self, now: Instant) {
        self.until = self.places.values().next().map_or(now, |it| it.deadline.min(now + it.lease));
    }

    fn leave(&mut self, claimant: Claimant, now: Instant) {
        let was_head = self.head() == Some(claimant);
        if let Some(place) = self.places.remove(&claimant)
            && self.reader == Some(claimant)
        {
            let ample = MAX_TIME_FOR_TURN.min(2 * (now - self.turn_began));
            self.time_for_turn = match place.deadline <= now {
                true => self.time_for_turn.max(ample),
                false => self.time_for_turn.min(ample),
            };
        }
        if was_head {
            self.has_advanced = true;
            self.renew(now);
        }
    }

    fn is_too_late_for(&self, claimant: Claimant, now: Instant) -> bool {
        let is_short = |place: &Place| place.deadline < now + self.time_for_turn;
        !self.time_for_turn.is_zero()
            && self.reader != Some(claimant)
            && self.places.get(&claimant).is_some_and(is_short)
    }

    fn spans(&self) -> &[KeyspaceOp] {
        self.places.values().next().map_or(&[], |head| &head.spans)
    }

    /// Whether the step writes what the first command has reserved.
    fn is_written_by(&self, step: &Step) -> bool {
        let fields = self.field.as_ref().zip(step.op.field());
        let is_named = step.key == self.key && fields.is_none_or(|(a, b)| a == b);
        let is_covered = |op: &KeyspaceOp| op.covers(Slot::of(&step.key), &step.key);
        (is_named || self.spans().iter().any(is_covered)) && step.op.writes()
    }
}

/// Takes the reservations from the front of a request's steps.
#[inline]
fn take_reservations(steps: &mut Vec<Step>) -> Vec<(Blob, Reservation)> {
    let count = steps.iter().take_while(|step| matches!(step.op, Op::Reserve(_))).count();
    if count == 0 {
        return Vec::new();
    }
    let parts =
        |step: Step| if let Op::Reserve(it) = step.op { Some((step.key, *it)) } else { None };
    steps.drain(..count).filter_map(parts).collect()
}

impl Reservations {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.is_empty()).then_some(self.due)
    }

    /// Takes the reservations from a write's steps. Their command leaves its queues if the attempt commits.
    #[inline]
    pub fn note_write(&mut self, attempt: Attempt, steps: &mut Vec<Step>) {
        if let Some(&(_, Reservation { claimant, .. })) = take_reservations(steps).first() {
            self.queues_of(claimant).for_each(|queue| queue.leaving.push((claimant, attempt)));
        }
    }

    /// The attempt has committed, so its command needs its places no longer.
    #[inline]
    pub fn note_commit(&mut self, attempt: Attempt, now: Instant) {
        if let Some(claimant) = self.claimant_of(attempt) {
            self.leave(claimant, now);
        }
    }

    #[inline]
    fn claimant_of(&self, attempt: Attempt) -> Option<Claimant> {
        let mut leaving = self.queues.iter().flat_map(|queue| &queue.leaving);
        leaving.find(|(_, other)| *other == attempt).map(|&(claimant, _)| claimant)
    }

    /// If not, [`Reservations::hold_back`] would let these steps go on.
    #[cold]
    pub fn may_hold_back(&self, steps: StepsRef) -> bool {
        let mut writes = steps.iter().filter(|step| step.writes()).map(StepRef::to_step);
        writes.any(|step| self.queues.iter().any(|queue| queue.is_written_by(&step)))
    }

    /// Whether a job must wait. If so, it will be woken once.
    #[inline]
    pub fn hold_back(
        &mut self,
        Owner { priority, attempt }: Owner,
        steps: &[Step],
        heads: Heads,
        deadline: Instant,
        now: Instant,
    ) -> bool {
        if self.is_empty() || deadline <= now + PATIENT {
            return false;
        }
        let own = self.claimant_of(attempt);
        let is_older =
            |head: Claimant| own.map_or(head.priority() < priority.start_ts, |own| head < own);
        let is_in_the_way = |queue: &&mut Queue| {
            queue.head().is_some_and(is_older)
                && (heads == Heads::All || queue.reader == queue.head() && now < queue.until)
                && steps.iter().any(|step| queue.is_written_by(step))
        };
        let Some(queue) = self.queues.iter_mut().find(is_in_the_way) else { return false };
        queue.writers.push((attempt, now + (deadline - now - PATIENT)));
        true
    }

    /// Ends every reservation, leaves the reads that wait unanswered, and returns who asked for those.
    pub fn drop_all(&mut self) -> impl Iterator<Item = Address> {
        std::mem::take(self).reads.into_values().map(|read| read.request.from)
    }

    fn queues_of(&mut self, claimant: Claimant) -> impl Iterator<Item = &mut Queue> {
        self.queues.iter_mut().filter(move |queue| queue.places.contains_key(&claimant))
    }

    fn leave(&mut self, claimant: Claimant, now: Instant) {
        self.reads.remove(&claimant);
        self.queues_of(claimant).for_each(|queue| queue.leave(claimant, now));
    }

    fn join(
        &mut self,
        key: Blob,
        reservation: Reservation,
        steps: &[Step],
        deadline: Instant,
        now: Instant,
    ) {
        let Reservation { field, claimant, lease_millis } = reservation;
        let found = self.queues.iter().position(|it| it.key == key && it.field == field);
        if found.is_none() && self.queues.len() == MAX_QUEUES {
            return;
        }
        let index = found.unwrap_or_else(|| {
            let (places, leaving, writers) = Default::default();
            let has_advanced = false;
            self.queues.push(Queue {
                key,
                field,
                places,
                until: now,
                reader: None,
                turn_began: now,
                time_for_turn: Duration::ZERO,
                leaving,
                writers,
                has_advanced,
            });
            self.queues.len() - 1
        });
        let queue = &mut self.queues[index];
        if queue.places.len() < MAX_QUEUE_LENGTH {
            let lease = Duration::from_millis(lease_millis.into()).min(MAX_LEASE);
            let span = |step: &Step| match step.op {
                Op::Keyspace(op) if step.key == queue.key => Some(op),
                _ => None,
            };
            let spans = steps.iter().filter_map(span).collect();
            queue.places.insert(claimant, Place { lease, deadline, spans });
        }
        if queue.head() == Some(claimant) && !self.reads.contains_key(&claimant) {
            queue.renew(now);
        }
    }

    /// Ends the places whose leases have ended, and returns the jobs to wake.
    fn advance(
        &mut self,
        is_under_way: impl Fn(&Attempt) -> bool,
        is_due: bool,
        now: Instant,
    ) -> Vec<Attempt> {
        let mut woken = Vec::new();
        for queue in &mut self.queues {
            queue.leaving.retain(|(_, attempt)| is_under_way(attempt));
            // One that waits in another queue keeps its place, but not the key's writers.
            if let Some(head) = queue.head().filter(|_| queue.until <= now) {
                queue.has_advanced = true;
                if !self.reads.contains_key(&head) {
                    coverage::reached("a reservation's lease ends");
                    queue.leave(head, now);
                }
            }
            let has_advanced = std::mem::take(&mut queue.has_advanced);
            if has_advanced || is_due {
                let due = queue.writers.extract_if(.., |(_, until)| has_advanced || *until <= now);
                woken.extend(due.map(|(attempt, _)| attempt));
            }
        }
        self.queues.retain(|queue| !queue.places.is_empty());
        woken
    }

    /// The reads that may go on. `make_quiet` says whether no write to what a queue reserves is pending, and
    /// hurries those that are.
    fn take_reads(
        &mut self,
        mut make_quiet: impl FnMut(&Queue, Claimant) -> bool,
        now: Instant,
    ) -> Vec<WaitingRead> {
        let mut reads = Vec::new();
        for index in 0..self.queues.len() {
            let head = self.queues[index].head().filter(|head| self.reads.contains_key(head));
            let Some(head) = head else { continue };
            if !self.queues_of(head).all(|queue| queue.head() == Some(head)) {
                continue;
            }
            if self.queues_of(head).any(|queue| queue.is_too_late_for(head, now)) {
                continue;
            }
            let read = self.reads.get_mut(&head).expect("it was just found");
            if !std::mem::replace(&mut read.has_come_first, true) {
                self.queues_of(head).for_each(|it| it.until = it.until.max(now + WAIT_FOR_INTENTS));
            }
            let mut is_ready = true;
            for queue in self.queues_of(head) {
                is_ready &= queue.until <= now || make_quiet(queue, head);
            }
            if is_ready {
                for queue in self.queues_of(head) {
                    if queue.reader.replace(head) != Some(head) {
                        queue.turn_began = now;
                    }
                    queue.renew(now);
                }
                reads.extend(self.reads.remove(&head));
            }
        }
        reads
    }

    /// Ends the places of the reads that have waited until they would have no time to commit.
    fn take_late_reads(&mut self, now: Instant) -> Vec<WaitingRead> {
        let late = Vec::from_iter(self.reads.extract_if(.., |&claimant, read| {
            read.gives_up <= now || self.queues.iter().any(|it| it.is_too_late_for(claimant, now))
        }));
        late.iter().for_each(|&(claimant, _)| self.leave(claimant, now));
        late.into_iter().map(|(_, read)| read).collect()
    }
}
