//! The threads that take the workers' turns.
//!
//! A busy node has a thread for each worker. A lightly loaded one is *gathered*: its first thread takes
//! every worker's turns and runs the links, and the others sleep. Mail between workers then wakes nobody
//! and waits for nothing, and all that they say to a peer shares a packet.
//!
//! The *standby* looks in a hundred times a second. If a turn has gone on for long, it gives the other
//! workers their threads back, and runs the links itself while no worker can.

use std::{
    sync::{
        Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, TryRecvError},
    },
    thread::{self, Thread},
    time::Duration,
};

use rustix::event::{PollFd, PollFlags};
use tallyport_model::Instant;

use super::{driver::Driver, pacing::LONGEST_INTERVAL, watchdog::TurnCounter};
use crate::{mail::Mail, mailbox::await_any, shared::Shared};

/// How long turns may hold up the links before the standby runs them.
const PATIENCE: Duration = Duration::from_millis(5);
/// How long one may hold up the other workers. A shorter delay is often a wait for a core.
const LONG_TURN: Duration = Duration::from_millis(10);
/// It looks this often.
const LOOK: Duration = Duration::from_millis(10);
/// It looks this often on a node that has next to nothing to do.
const IDLE_LOOK: Duration = Duration::from_millis(50);
/// That is one which has begun fewer turns than this in that time.
const IDLE_TURNS: u64 = 8;

/// The thread that takes the turns of a gathered node.
pub const GATHERER: u16 = 0;

/// A node's workers, and which thread takes the turns of each.
pub struct Crew<'a> {
    pub node: &'a Shared,
    pub seats: Vec<Seat>,
    threads: Vec<OnceLock<Thread>>,
    is_gathered: AtomicBool,
    /// Whether the workers are exiting. It is locked while seats change hands.
    moving: Mutex<bool>,
    /// The seat whose turn the gatherer last began, and when, or zero once that has ended.
    under_way: (AtomicU16, AtomicU64),
    turns: AtomicU64,
}

/// One worker.
pub struct Seat {
    /// Empty once it has exited.
    driver: Mutex<Option<Driver>>,
    holder: AtomicU16,
}

impl Seat {
    pub fn is_held_by(&self, thread: u16) -> bool {
        self.holder.load(Relaxed) == thread
    }

    /// The worker, unless another thread has been given it.
    pub fn lock(&self, thread: u16) -> Option<MutexGuard<'_, Option<Driver>>> {
        let lock = || self.driver.lock().expect("a panic stops the node");
        self.is_held_by(thread).then(lock).filter(|_| self.is_held_by(thread))
    }
}

impl<'a> Crew<'a> {
    pub fn new(node: &'a Shared, drivers: Vec<Driver>) -> Crew<'a> {
        let seat = |(driver, thread): (_, u16)| Seat {
            driver: Mutex::new(Some(driver)),
            holder: thread.into(),
        };
        let seats = Vec::from_iter(drivers.into_iter().zip(0..).map(seat));
        let threads = seats.iter().map(|_| OnceLock::new()).collect();
        let (is_gathered, moving, under_way, turns) = Default::default();
        Crew { node, seats, threads, is_gathered, moving, under_way, turns }
    }

    /// The calling thread is this one of the crew.
    pub fn enlist(&self, thread: u16) {
        self.threads[usize::from(thread)].get_or_init(thread::current);
    }

    pub fn is_gathered(&self) -> bool {
        self.is_gathered.load(Relaxed)
    }

    /// Asks each thread to [lend](Crew::lend) its worker, once its turn is over.
    pub fn gather(&self) {
        let is_exiting = self.moving.lock().expect("a panic stops the node");
        if !*is_exiting {
            tracing::debug!("one thread takes every worker's turns");
            self.is_gathered.store(true, Relaxed);
            self.node.broadcast(|| Mail::Wake);
        }
    }

    /// Spreads the workers for good, so that each thread ends with one of them.
    pub fn disband(&self) {
        *self.moving.lock().expect("a panic stops the node") = true;
        self.spread();
    }

    /// Gives the gatherer this thread's worker, if it is still wanted.
    pub fn lend(&self, thread: u16) {
        let _moving = self.moving.lock().expect("a panic stops the node");
        if let Some(seat) = self.seats.iter().find(|seat| seat.is_held_by(thread))
            && self.is_gathered()
        {
            seat.holder.store(GATHERER, Relaxed);
            self.wake_gatherer();
        }
    }

    /// Gives each thread a worker. The gatherer keeps the one whose turn it last began.
    pub fn spread(&self) {
        let _moving = self.moving.lock().expect("a panic stops the node");
        if !self.is_gathered.swap(false, Relaxed) {
            return;
        }
        tracing::debug!("each worker has a thread");
        self.wake_gatherer();
        let kept = usize::from(self.under_way.0.load(Relaxed));
        let lent =
            self.seats.iter().enumerate().filter(|it| it.0 != kept && it.1.is_held_by(GATHERER));
        let is_free = |(thread, _): &(u16, _)| !self.seats.iter().any(|it| it.is_held_by(*thread));
        for ((_, seat), (number, thread)) in lent.zip((0..).zip(&self.threads).filter(is_free)) {
            seat.holder.store(number, Relaxed);
            thread.get().inspect(|thread| thread.unpark());
        }
    }

    fn wake_gatherer(&self) {
        let held =
            self.seats.iter().zip(&self.node.mailboxes).filter(|it| it.0.is_held_by(GATHERER));
        held.for_each(|(_, mailbox)| mailbox.send(Mail::Wake));
    }

    /// The gatherer begins this seat's turn.
    pub fn note_turn(&self, seat: u16, now: Instant) {
        self.under_way.0.store(seat, Relaxed);
        self.under_way.1.store(now.0, Relaxed);
        self.turns.store(self.turns.load(Relaxed) + 1, Relaxed);
    }

    pub fn note_turn_ended(&self) {
        self.under_way.1.store(0, Relaxed);
    }

    /// Runs the standby, until every sender of `stop` has been dropped.
    pub fn stand_by(&self, stop: &Receiver<()>, counter: &TurnCounter) {
        let (mut counted, mut interval) = ((Instant(0), 0), LOOK);
        while stop.try_recv() == Err(TryRecvError::Empty) {
            counter.begin_turn();
            let (now, turns) = (self.node.now(), self.turns.load(Relaxed));
            let began = self.under_way.1.load(Relaxed);
            if began != 0 && now - Instant(began) >= LONG_TURN {
                self.spread();
            }
            if now - counted.0 >= IDLE_LOOK {
                let is_idle = self.is_gathered() && turns - counted.1 < IDLE_TURNS;
                (counted, interval) = ((now, turns), if is_idle { IDLE_LOOK } else { LOOK });
            }
            match self.node.network.is_neglected(PATIENCE, now) {
                true => self.run_links(),
                false => thread::park_timeout(interval),
            }
        }
    }

    /// Runs the links once, and waits until they need it again. Workers that are late are
    /// often short of cores, so it takes no more turns than they would.
    fn run_links(&self) {
        let network = &self.node.network;
        if !(network.read() && network.write(self.node.now())) {
            // A worker has them, and will do the rest when it next has a core.
            return thread::park_timeout(PATIENCE);
        }
        thread::sleep(LONGEST_INTERVAL);
        let limit = PATIENCE.min(network.due() - self.node.now());
        await_any(&mut [PollFd::from_borrowed_fd(network.poller(), PollFlags::IN)], limit);
    }
}
