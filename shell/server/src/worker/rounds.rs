//! The event loop of one thread of the [crew](super::crew). In each *round* it waits for input, reads the
//! links, takes the turns of its workers that have something to do, writes the links, and may pause.

use std::{
    sync::{MutexGuard, atomic::Ordering::Relaxed},
    thread,
};

use rustix::event::{PollFd, PollFlags};
use tallyport_model::Instant;
use tallyport_node::standstill::MAX_SLEEP;

use super::{
    callers::{self, Callers},
    crew::{Crew, GATHERER},
    driver::{Driver, TurnTerms},
    gathering::Gathering,
    pacing::{FEW_PEERS, Pacer},
    watchdog::TurnCounter,
};
use crate::{mailbox::await_any, system};

/// A thread that has several workers goes over them this often at most in a round, for their mail to each other.
const MAX_PASSES: usize = 2;

struct Rounds<'a> {
    crew: &'a Crew<'a>,
    thread: u16,
    /// The seats that it holds in this round.
    seats: Vec<u16>,
    pacer: Pacer,
    /// Only the gatherer uses these two.
    gathering: Gathering,
    callers: Callers,
    is_finished: bool,
}

/// Runs rounds until this thread's worker has received [`Mail::Exit`](crate::mail::Mail::Exit).
pub fn run(crew: &Crew, thread: u16, counter: &TurnCounter) {
    crew.enlist(thread);
    let mut rounds = Rounds {
        crew,
        thread,
        seats: Vec::new(),
        pacer: Pacer::new(crew.node.activity.clone()),
        gathering: Gathering::default(),
        callers: Callers::default(),
        is_finished: false,
    };
    while !rounds.is_finished {
        counter.begin_turn();
        rounds.find_seats();
        match rounds.seats.is_empty() {
            true => thread::park_timeout(MAX_SLEEP),
            false => rounds.round(counter),
        }
    }
}

impl Rounds<'_> {
    fn find_seats(&mut self) {
        let Rounds { crew, thread, .. } = *self;
        if thread != GATHERER && crew.is_gathered() {
            crew.lend(thread);
        }
        let held = (0..).zip(&crew.seats).filter(|(_, seat)| seat.is_held_by(thread));
        let held = held.map(|(number, _)| number);
        if !held.clone().eq(self.seats.iter().copied()) {
            self.seats = held.collect();
        }
    }

    fn round(&mut self, counter: &TurnCounter) {
        let node = self.crew.node;
        let (began, mut could_run_links) = self.await_input();
        let mut turns = 0;
        for _ in 0..self.seats.len().min(MAX_PASSES) {
            let before = turns;
            for nth in 0..self.seats.len() {
                turns += usize::from(self.take_turn(self.seats[nth], counter));
            }
            if turns == before {
                break;
            }
        }
        let interval = self.pacer.sync_interval(self.crew.is_gathered());
        if turns > 0 && (self.thread == GATHERER || !interval.is_zero()) {
            node.disk.end_round(interval);
        }
        let now = node.now();
        node.network.note_visit(now);
        could_run_links &= node.network.write(now);
        let ended = node.now();
        if turns == 0 && self.pacer.polls(ended) {
            return self.pacer.spin(began, ended);
        }
        if turns == 0 && !could_run_links {
            // The thread that has them may be waiting for this core.
            thread::yield_now();
        }
        let wall = system::wall_time();
        let trial = callers::trial_at(wall).filter(|_| node.address_book.peers() > FEW_PEERS);
        let callers_wait = node.activity.callers_wait.load(Relaxed);
        self.pacer.hold_off(trial.map_or(callers_wait, |pauses| !pauses));
        let pause = self.pacer.end_round(began, ended, node.address_book.peers());
        if self.thread == GATHERER {
            if self.callers.look(wall, || node.clients.commands()) != callers_wait {
                tracing::debug!("pauses slow the clients down: {}", !callers_wait);
                node.activity.callers_wait.store(!callers_wait, Relaxed);
            }
            self.gather_or_spread(trial == Some(false) && !callers_wait, ended);
        }
        self.pacer.pause(pause);
    }

    /// A moment without the usual pauses says nothing of the usual load.
    fn gather_or_spread(&mut self, is_unusual: bool, now: Instant) {
        let activity = &self.crew.node.activity;
        let worked = [activity.cpu_time(), activity.working_time()];
        if is_unusual {
            return self.gathering.skip(worked, now);
        }
        match self.gathering.update(self.crew.is_gathered(), worked, now) {
            Some(true) => self.crew.gather(),
            Some(false) => self.crew.spread(),
            None => {}
        }
    }

    /// Waits until a worker or the links have something to do, and reads the links. Says when the wait ended,
    /// and whether they could be read.
    fn await_input(&mut self) -> (Instant, bool) {
        let Rounds { crew, thread, .. } = *self;
        let seats = self.seats.iter().map(|&seat| crew.seats[usize::from(seat)].lock(thread));
        let mut guards = Vec::from_iter(seats.flatten());
        let now = crew.node.now();
        let must_not_sleep = self.pacer.polls(now) || guards.len() < self.seats.len();
        let due = guards.iter().flat_map(|it| it.as_ref()).map(Driver::due).min();
        let due = due.filter(|&due| due > now && !must_not_sleep);
        let ready = due.map(|until| self.sleep(&guards, now, until));
        let began = if ready.is_some() { crew.node.now() } else { now };

        let mut ready = ready.into_iter().flatten();
        let mut is_ready = || ready.next().unwrap_or(true);
        for driver in guards.iter_mut().flat_map(|it| it.as_mut()) {
            if is_ready() {
                driver.look_at_sockets();
            }
        }
        drop(guards);
        crew.node.network.note_visit(began);
        (began, !is_ready() || crew.node.network.read())
    }

    /// Says for each worker, and then for the links, whether their sockets have something.
    fn sleep(
        &self,
        guards: &[MutexGuard<Option<Driver>>],
        now: Instant,
        mut until: Instant,
    ) -> Vec<bool> {
        let receivers = guards.iter().flat_map(|it| it.as_ref()).map(Driver::receiver);
        let mut pollers = Vec::with_capacity(guards.len() + 1);
        for receiver in receivers.clone() {
            if !receiver.begin_sleep() {
                until = now;
            }
            pollers.push(PollFd::new(receiver.registry(), PollFlags::IN));
        }
        let network = &self.crew.node.network;
        let watches = network.begin_watch(&mut until);
        let flags = if watches { PollFlags::IN } else { PollFlags::empty() };
        pollers.push(PollFd::from_borrowed_fd(network.poller(), flags));
        await_any(&mut pollers, until - now);
        if watches {
            network.end_watch();
        }
        receivers.for_each(|receiver| receiver.end_sleep());
        pollers.iter().map(|poller| !poller.revents().is_empty()).collect()
    }

    /// Says whether the worker had anything to do.
    fn take_turn(&mut self, seat: u16, counter: &TurnCounter) -> bool {
        let Rounds { crew, thread, .. } = *self;
        let Some(mut guard) = crew.seats[usize::from(seat)].lock(thread) else { return false };
        let now = crew.node.now();
        let is_alone = self.seats.len() == 1;
        self.is_finished = guard.is_none();
        let Some(driver) = guard.as_mut().filter(|it| it.has_work(now)) else { return false };
        counter.begin_turn();
        if thread == GATHERER {
            crew.note_turn(seat, now);
        }
        let terms = TurnTerms { own_thread: is_alone.then(|| (thread, self.pacer.polling_time())) };
        self.pacer.count(driver.turn(terms, now));
        if thread == GATHERER {
            crew.note_turn_ended();
        }
        if driver.is_exiting() {
            crew.disband();
            *guard = None;
        }
        true
    }
}
