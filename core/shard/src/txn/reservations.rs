//! A fair queue for the commands that keep finding a key changed.
//!
//! `RENAME`, or a script across shards, reads and then commits only if what it read still holds. On a
//! busy key it never would. So a command that has failed once takes a place in the key's queue, in the
//! order of first starts. Its read is held until it is at the head and no write is pending. Other
//! writers then wait until its own write has run, and all of them go before the next read.
//!
//! Every shard orders its queues alike, and an older command takes the head at once. So the oldest
//! command has all of its keys, and queues cannot deadlock.
//!
//! A reservation is no lock, and nothing is safe because of it. It ends by itself when its command falls
//! silent, and it holds back only the writers that have time to wait.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, Instant, coverage,
    protocol::{Attempt, ToCoordinator},
    step::{Claimant, Op, Reservation, Step},
};

use super::readers::ReadRequest;
use crate::{Effect, Leader, row_keys::Space};

/// A writer with less time left than this, of its 2 seconds, is let through.
const PATIENT: Duration = Duration::from_millis(1500);
const MAX_LEASE: Duration = Duration::from_millis(600);
/// How often leases and deadlines are looked at.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Every write is compared with each queue. Beyond these limits a command goes without a place.
const MAX_QUEUES: usize = 128;
const MAX_QUEUE_LENGTH: usize = 8192;

#[derive(Default)]
pub struct Reservations {
    queues: Vec<Queue>,
    /// The latest read of each command that is waiting.
    reads: BTreeMap<Claimant, (ReadRequest, Vec<Step>)>,
    due: Instant,
}

struct Queue {
    key: Blob,
    field: Option<Blob>,
    /// The commands, each with its lease.
    places: BTreeMap<Claimant, Duration>,
    /// When the lease of the first of them ends.
    until: Instant,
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
        self.until = now + self.places.values().next().copied().unwrap_or_default();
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

    /// Whether a new job must wait. If so, it will be woken once.
    #[inline]
    pub fn hold_back(
        &mut self,
        attempt: Attempt,
        steps: &[Step],
        deadline: Instant,
        now: Instant,
    ) -> bool {
        if self.is_empty() || deadline < now + PATIENT {
            return false;
        }
        let mut leaving = self.queues.iter().flat_map(|queue| &queue.leaving);
        let own = leaving.find(|(_, other)| *other == attempt).map(|&(claimant, _)| claimant);
        let is_in_the_way = |queue: &&mut Queue| {
            queue.head().is_some_and(|head| own.is_none_or(|own| head < own))
                && steps.iter().any(|step| queue.is_written_by(step))
        };
        let Some(queue) = self.queues.iter_mut().find(is_in_the_way) else { return false };
        queue.writers.push((attempt, now + (deadline - now - PATIENT)));
        true
    }

    /// Ends every reservation, leaves the reads that wait unanswered, and returns who asked for those.
    pub fn drop_all(&mut self) -> impl Iterator<Item = Address> {
        std::mem::take(self).reads.into_values().map(|(request, _)| request.from)
    }

    fn queues_of(&mut self, claimant: Claimant) -> impl Iterator<Item = &mut Queue> {
        self.queues.iter_mut().filter(move |queue| queue.places.contains_key(&claimant))
    }

    fn join(&mut self, key: Blob, reservation: Reservation, now: Instant) {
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
                leaving,
                writers,
                has_advanced,
            });
            self.queues.len() - 1
        });
        let queue = &mut self.queues[index];
        if queue.places.len() < MAX_QUEUE_LENGTH {
            queue
                .places
                .insert(claimant, Duration::from_millis(lease_millis.into()).min(MAX_LEASE));
        }
        if queue.head() == Some(claimant) && !self.reads.contains_key(&claimant) {
            queue.renew(now);
        }
    }

    /// Ends the places whose writes have ended or whose leases have, and returns the jobs to wake.
    fn advance(&mut self, is_parked: impl Fn(&Attempt) -> bool, now: Instant) -> Vec<Attempt> {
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
            if has_advanced || self.due <= now {
                let due = queue.writers.extract_if(.., |(_, until)| has_advanced || *until <= now);
                woken.extend(due.map(|(attempt, _)| attempt));
            }
        }
        self.queues.retain(|queue| !queue.places.is_empty());
        woken
    }

    /// The reads that may go on. `is_quiet` says whether no write to a key or field is pending.
    fn take_reads(
        &mut self,
        mut is_quiet: impl FnMut(&Blob, Option<&Blob>) -> bool,
        now: Instant,
    ) -> Vec<(ReadRequest, Vec<Step>)> {
        let mut reads = Vec::new();
        for index in 0..self.queues.len() {
            let head = self.queues[index].head().filter(|head| self.reads.contains_key(head));
            let Some(head) = head else { continue };
            let is_ready = |queue: &mut Queue| {
                queue.head() == Some(head)
                    && (queue.until <= now || is_quiet(&queue.key, queue.field.as_ref()))
            };
            if self.queues_of(head).all(is_ready) {
                self.queues_of(head).for_each(|queue| queue.renew(now));
                reads.extend(self.reads.remove(&head));
            }
        }
        if self.due <= now {
            self.due = now + POLL_INTERVAL;
            let late = self.reads.extract_if(.., |_, (request, _)| request.deadline <= now);
            for (claimant, read) in late.collect::<Vec<_>>() {
                self.queues_of(claimant).for_each(|queue| queue.leave(claimant, now));
                reads.push(read);
            }
        }
        reads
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
            reservations.reads.remove(&claimant);
            reservations.queues_of(claimant).for_each(|queue| queue.leave(claimant, now));
        } else {
            wanted.into_iter().for_each(|(key, it)| reservations.join(key, it, now));
        }
        if reservations.queues_of(claimant).next().is_none() {
            return self.read(request, steps, clock);
        }
        coverage::reached("a key is reserved for a command that keeps finding it changed");
        let (to, request_id) = (request.from, request.request_id);
        reservations.reads.insert(claimant, (request, steps));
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
        loop {
            let woken = self.reservations.advance(|job| self.jobs.contains(job), now);
            if woken.is_empty() {
                break;
            }
            woken.into_iter().for_each(|attempt| self.resume_job(attempt, clock));
            self.wake_waiters(clock);
        }
        let is_quiet = |key: &Blob, field: Option<&Blob>| {
            self.locks.pending_write(self.cache.find(Space::Data, key), field).is_none()
        };
        for (request, steps) in self.reservations.take_reads(is_quiet, now) {
            self.read(request, steps, clock);
            self.wake_waiters(clock);
        }
    }
}
