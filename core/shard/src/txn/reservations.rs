//! A fair queue for the commands that keep finding a key changed.
//!
//! `RENAME`, or a script across shards, reads and then commits only if what it read still holds. On a
//! busy key it never would. So a command that has failed once takes a place in the key's queue, in the
//! order of first starts. Its read is held until it is at the head and no write is pending. Other
//! writers then wait until its own write has run, and all of them go before the next read.
//!
//! Such a command has one [priority](Claimant::priority) in wound-wait, for its reservations and for its
//! commit. It takes the head from a younger command at once, holds back only younger writers, and wounds
//! those of them whose intents its read waits for. So nothing waits for a younger one that is waiting too.
//!
//! A reservation is no lock, and nothing is safe because of it. It ends by itself when its command falls
//! silent, and it holds back only the writers that have time to wait.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, Instant, coverage,
    protocol::{Attempt, Refusal, ToCoordinator},
    step::{Claimant, Op, Reservation, Step},
};

use super::{context::txn_context, readers::ReadRequest};
use crate::{Effect, Leader, locks::Owner, row_keys::Space};

/// A writer with less time left than this, of its 2 seconds, is let through.
const PATIENT: Duration = Duration::from_millis(1500);
const MAX_LEASE: Duration = Duration::from_millis(600);
/// A read at the head waits at least this long for intents, which is time for the wounded to give way.
const WAIT_FOR_INTENTS: Duration = Duration::from_millis(100);
/// A read stops waiting while it has this long left, or half of what it came with. Otherwise a long queue
/// would give each turn to a command that had no time to use it.
const TIME_TO_COMMIT: Duration = Duration::from_millis(400);
/// Nobody joins the end of a queue that has so many places, and whose first read has waited this long.
const OVERLOADED_LENGTH: usize = 32;
const OVERLOADED_WAIT: Duration = Duration::from_millis(800);
/// How often leases and deadlines are looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Every write is compared with each queue. Beyond these limits a command goes without a place.
const MAX_QUEUES: usize = 128;
const MAX_QUEUE_LENGTH: usize = 8192;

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
    arrived: Instant,
    gives_up: Instant,
    /// Whether its command has been at the head of all of its queues.
    has_come_first: bool,
}

struct Place {
    lease: Duration,
    /// Its command can begin nothing after this.
    deadline: Instant,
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
    /// The command that was last given its read.
    reader: Option<Claimant>,
    /// The writes of those commands that have arrived. Each gives up its place when it has ended.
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
        self.places.remove(&claimant);
        if was_head {
            self.has_advanced = true;
            self.renew(now);
        }
    }

    fn is_written_by(&self, step: &Step) -> bool {
        let fields = self.field.as_ref().zip(step.op.field());
        step.key == self.key && step.op.writes() && fields.is_none_or(|(a, b)| a == b)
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

    /// Takes the reservations from a write's steps. Their command leaves its queues when the job ends.
    #[inline]
    pub fn note_write(&mut self, attempt: Attempt, steps: &mut Vec<Step>) {
        if let Some(&(_, Reservation { claimant, .. })) = take_reservations(steps).first() {
            self.queues_of(claimant).for_each(|queue| queue.leaving.push((claimant, attempt)));
        }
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
        let mut leaving = self.queues.iter().flat_map(|queue| &queue.leaving);
        let own = leaving.find(|(_, other)| *other == attempt).map(|&(claimant, _)| claimant);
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

    /// Whether a command would join a queue behind a read that has waited too long already.
    fn is_too_long_for(
        &self,
        claimant: Claimant,
        wanted: &[(Blob, Reservation)],
        now: Instant,
    ) -> bool {
        self.queues.iter().any(|queue| {
            let first_read =
                || queue.places.range(..claimant).find_map(|(it, _)| self.reads.get(it));
            wanted.iter().any(|(key, it)| *key == queue.key && it.field == queue.field)
                && !queue.places.contains_key(&claimant)
                && queue.places.len() >= OVERLOADED_LENGTH
                && first_read().is_some_and(|read| read.arrived + OVERLOADED_WAIT <= now)
        })
    }

    fn join(&mut self, key: Blob, reservation: Reservation, deadline: Instant, now: Instant) {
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
                leaving,
                writers,
                has_advanced,
            });
            self.queues.len() - 1
        });
        let queue = &mut self.queues[index];
        if queue.places.len() < MAX_QUEUE_LENGTH {
            let lease = Duration::from_millis(lease_millis.into()).min(MAX_LEASE);
            queue.places.insert(claimant, Place { lease, deadline });
        }
        if queue.head() == Some(claimant) && !self.reads.contains_key(&claimant) {
            queue.renew(now);
        }
    }

    /// Ends the places whose writes have ended or whose leases have, and returns the jobs to wake.
    fn advance(
        &mut self,
        is_parked: impl Fn(&Attempt) -> bool,
        is_due: bool,
        now: Instant,
    ) -> Vec<Attempt> {
        let mut woken = Vec::new();
        for queue in &mut self.queues {
            while let Some(place) = queue.leaving.iter().position(|(_, job)| !is_parked(job)) {
                let (claimant, _) = queue.leaving.swap_remove(place);
                queue.leave(claimant, now);
            }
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

    /// The reads that may go on. `make_quiet` says whether no write to a key or field is pending, and
    /// hurries those that are.
    fn take_reads(
        &mut self,
        mut make_quiet: impl FnMut(&Blob, Option<&Blob>, Claimant) -> bool,
        now: Instant,
    ) -> Vec<WaitingRead> {
        let mut reads = Vec::new();
        for index in 0..self.queues.len() {
            let head = self.queues[index].head().filter(|head| self.reads.contains_key(head));
            let Some(head) = head else { continue };
            if !self.queues_of(head).all(|queue| queue.head() == Some(head)) {
                continue;
            }
            let read = self.reads.get_mut(&head).expect("it was just found");
            if !std::mem::replace(&mut read.has_come_first, true) {
                self.queues_of(head).for_each(|it| it.until = it.until.max(now + WAIT_FOR_INTENTS));
            }
            let mut is_ready = true;
            for queue in self.queues_of(head) {
                is_ready &=
                    queue.until <= now || make_quiet(&queue.key, queue.field.as_ref(), head);
            }
            if is_ready {
                for queue in self.queues_of(head) {
                    queue.reader = Some(head);
                    queue.renew(now);
                }
                reads.extend(self.reads.remove(&head));
            }
        }
        reads
    }

    /// Ends the places of the reads that have waited until they would have no time to commit.
    fn take_late_reads(&mut self, now: Instant) -> Vec<WaitingRead> {
        let late = Vec::from_iter(self.reads.extract_if(.., |_, read| read.gives_up <= now));
        late.iter().for_each(|&(claimant, _)| self.leave(claimant, now));
        late.into_iter().map(|(_, read)| read).collect()
    }
}

impl Leader {
    /// Serves a read, once the command that it is for has reached the head of its queues.
    #[inline]
    pub(crate) fn read_in_order(
        &mut self,
        request: ReadRequest,
        mut steps: Vec<Step>,
        clock: &mut Clock,
    ) {
        let wanted = take_reservations(&mut steps);
        let Some(&(_, Reservation { claimant, lease_millis, .. })) = wanted.first() else {
            return self.read(request, steps, clock);
        };
        let (reservations, now) = (&mut self.reservations, clock.now());
        if lease_millis == 0 {
            reservations.leave(claimant, now);
        } else if reservations.is_too_long_for(claimant, &wanted, now) {
            coverage::reached("a queue of reservations is too long to join");
            return self.refuse_reserving_read(request);
        } else {
            wanted
                .into_iter()
                .for_each(|(key, it)| reservations.join(key, it, request.deadline, now));
        }
        if reservations.queues_of(claimant).next().is_none() {
            return self.read(request, steps, clock);
        }
        coverage::reached("a key is reserved for a command that keeps finding it changed");
        let (to, request_id, time_left) =
            (request.from, request.request_id, request.deadline - now);
        let gives_up = now + (time_left - TIME_TO_COMMIT.min(time_left / 2));
        let read = WaitingRead { request, steps, arrived: now, gives_up, has_come_first: false };
        // A copy that is sent again has waited as long as the first.
        if reservations.reads.get(&claimant).is_none_or(|it| it.request.request_id != request_id) {
            reservations.reads.insert(claimant, read);
        }
        self.serve_reservations(clock);
        if self.reservations.reads.contains_key(&claimant) {
            coverage::reached("a read waits for its reservation");
            let message = ToCoordinator::Waiting { request_id, contended: None };
            self.outbox.send(Effect::Reply { to, message });
        }
    }

    /// Lets go of the writers, and then of the reads, that need wait no longer.
    #[inline]
    pub(crate) fn serve_reservations(&mut self, clock: &mut Clock) {
        if self.reservations.is_empty() {
            return;
        }
        let now = clock.now();
        let is_due = self.reservations.due <= now;
        if is_due {
            self.reservations.due = now + POLL_INTERVAL;
            // A few may try their luck without a place, but a crowd would take every turn from the head.
            let is_crowded = self.reservations.reads.len() >= OVERLOADED_LENGTH;
            for WaitingRead { request, steps, .. } in self.reservations.take_late_reads(now) {
                coverage::reached("a read gives up its reservations for want of time");
                match is_crowded {
                    true => self.refuse_reserving_read(request),
                    false => self.read(request, steps, clock),
                }
            }
        }
        loop {
            let woken = self.reservations.advance(|job| self.jobs.contains(job), is_due, now);
            if woken.is_empty() {
                break;
            }
            woken.into_iter().for_each(|attempt| self.resume_job(attempt, clock));
            self.wake_waiters(clock);
        }
        let mut victims = Vec::new();
        let make_quiet = |key: &Blob, field: Option<&Blob>, head: Claimant| {
            let pending = self.locks.pending_write(self.cache.find(Space::Data, key), field);
            let Some(lock) = pending.and_then(|id| self.locks.get(&id)) else { return true };
            victims.extend(
                lock.younger_writers(Attempt { start_ts: head.priority(), incarnation: 0 }),
            );
            false
        };
        let reads = self.reservations.take_reads(make_quiet, now);
        for victim in victims {
            coverage::reached("a reservation wounds a holder");
            self.intents.wound(victim, now, txn_context!(self));
        }
        for WaitingRead { request, steps, .. } in reads {
            self.read(request, steps, clock);
            self.wake_waiters(clock);
        }
    }

    fn refuse_reserving_read(&mut self, ReadRequest { from, request_id, .. }: ReadRequest) {
        self.counters.count_refusal(&Refusal::Busy);
        let message = ToCoordinator::Read { request_id, result: Err(Refusal::Busy) };
        self.outbox.send(Effect::Reply { to: from, message });
    }
}
