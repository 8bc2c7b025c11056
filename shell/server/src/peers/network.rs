//! The node's switchboard, which its threads take turns to run.
//!
//! A thread of its own would add two wake-ups to every message. So the switchboard is behind a lock, and a
//! worker runs it before and after each turn. One that finds it taken leaves its frames in the inbox for
//! the holder, and never waits. One of the sleeping workers *watches* the sockets. If all of them are in
//! long turns, the [standby](crate::worker::crew) runs it, so that no relayed frame waits for those.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst, fence},
    },
    time::Duration,
};

use mio::{Poll, Registry, Waker};
use tallyport_model::{Instant, NodeId, frame::Frame};
use tallyport_node::Input;
use tallyport_transport::{Budget, Order, Settings, Transport};

use super::{
    AddressBook,
    handshake::{AcceptedPeer, receive_budget},
    names::Resolved,
    switchboard::{Output, Switchboard},
};
use crate::{
    config::Config,
    mail::{Mail, Mailbags},
    mailbox::{MAIL, Mailbox},
    resources::memory::Shares,
    system,
    worker::pacing::LONGEST_INTERVAL,
};

/// Unless a rate is set, a node may write so many packets a second for every so many threads.
const PACKET_RATE: (u32, u16) = (40_000, 6);
/// The sockets are read again before a write if they were last read this long ago. That finds answers
/// which let links be written, and which would otherwise be taken for silence.
const READ_AGAIN: Duration = Duration::from_micros(250);
/// A thread runs a switchboard this many times in a row at most, for frames that others leave meanwhile.
const MAX_RUNS: usize = 2;
/// A node that stops waits this long at most for its links to write what they hold.
const LAST_FRAMES: Duration = Duration::from_millis(30);

/// The switchboard, and what the threads that run it tell each other. The times are the node's.
pub struct Network {
    held: Mutex<Held>,
    inbox: Arc<Inbox>,
    poller: Registry,
    started_at: std::time::Instant,
    /// When it must next be written.
    due: AtomicU64,
    /// When the thread that watches it will wake at the latest, or zero if none does.
    watched_until: AtomicU64,
    /// When a worker last came by.
    visited_at: AtomicU64,
    relayed: AtomicU64,
    dropped: AtomicU64,
}

struct Held {
    switchboard: Switchboard,
    post: Post,
    mailbags: Mailbags,
    node: NodeId,
    read_at: Instant,
}

/// What waits for whoever runs a switchboard next.
struct Inbox {
    post: Mutex<Post>,
    has_post: AtomicBool,
    waker: Waker,
}

#[derive(Default)]
struct Post {
    jobs: Vec<Job>,
    frames: Vec<Frame>,
}

enum Job {
    Obey(Order),
    Letter(String, Frame),
    Accept(Box<AcceptedPeer>),
    Resolved(Resolved),
}

impl Inbox {
    fn add(&self, add: impl FnOnce(&mut Post)) {
        let mut post = lock(&self.post);
        add(&mut post);
        self.has_post.store(true, SeqCst);
    }

    /// For a thread that will not run the switchboard itself.
    fn add_and_wake(&self, add: impl FnOnce(&mut Post)) {
        self.add(add);
        self.waker.wake().expect("an eventfd takes every write");
    }

    fn give(&self, job: Job) {
        self.add_and_wake(|post| post.jobs.push(job));
    }
}

impl Network {
    pub fn new(
        config: &Config,
        book: &Arc<AddressBook>,
        mailboxes: &[Arc<Mailbox<Mail>>],
        started_at: std::time::Instant,
    ) -> io::Result<Network> {
        let settings = Settings {
            // A packet can wait for the peer's next round, and its answer for this node's.
            pause: 2 * LONGEST_INTERVAL,
            page_budget: Budget::new(Shares::of(config.memory).clients),
            piece_budget: receive_budget(config.memory),
            ..Settings::default()
        };
        let usual_rate = PACKET_RATE.0 * u32::from(config.threads.div_ceil(PACKET_RATE.1));
        let settings = settings.with_packet_rate(config.packet_rate.unwrap_or(usual_rate));
        let poll = Poll::new()?;
        let (poller, waker) = (poll.registry().try_clone()?, Waker::new(poll.registry(), MAIL)?);
        let inbox = Arc::new(Inbox { post: Mutex::default(), has_post: false.into(), waker });
        let own = inbox.clone();
        let switchboard = Switchboard::new(
            Transport::new(book.node, book.run, settings, system::random(), Instant(0)),
            poll,
            (book.clone(), config.tls().cloned()),
            move |resolved| own.give(Job::Resolved(resolved)),
        )?;
        let (post, mailbags) = (Post::default(), Mailbags::new(mailboxes));
        let held = Held { switchboard, post, mailbags, node: book.node, read_at: Instant(0) };
        let (due, watched_until, visited_at, relayed, dropped) = Default::default();
        Ok(Network {
            held: held.into(),
            inbox,
            poller,
            started_at,
            due,
            watched_until,
            visited_at,
            relayed,
            dropped,
        })
    }

    pub fn obey(&self, order: Order) {
        self.inbox.give(Job::Obey(order));
    }

    pub fn send_letter(&self, address: String, frame: Frame) {
        self.inbox.give(Job::Letter(address, frame));
    }

    /// Takes a connection that a peer dialled.
    pub fn accept(&self, peer: AcceptedPeer) {
        self.inbox.give(Job::Accept(peer.into()));
    }

    /// How many messages this node has passed on for others.
    pub fn relayed(&self) -> u64 {
        self.relayed.load(SeqCst)
    }

    /// How many frames, its own or others', it has dropped for want of a way or of room in a queue.
    pub fn dropped(&self) -> u64 {
        self.dropped.load(SeqCst)
    }

    /// Closes every connection, once the workers have ended. Their last frames may still await their links' turns.
    pub fn hang_up(&self) {
        let has_frames = || {
            self.run(true);
            lock(&self.held).switchboard.transport.backlog() > 0
        };
        let began = std::time::Instant::now();
        while has_frames() && began.elapsed() < LAST_FRAMES {
            std::thread::sleep(Duration::from_millis(1));
        }
        lock(&self.held).switchboard.hang_up();
    }

    /// The run of each node whose frames could arrive.
    pub fn runs(&self) -> Vec<(NodeId, u64)> {
        lock(&self.held).switchboard.transport.runs().collect()
    }

    /// Takes frames for other nodes. The caller must then [write](Network::write).
    pub fn post(&self, frames: &mut Vec<Frame>) {
        if !frames.is_empty() {
            self.inbox.add(|post| post.frames.append(frames));
        }
    }

    /// Reads the sockets, and mails what they bring. The caller must soon [write](Network::write).
    /// Says whether it could, which it cannot while another thread runs the switchboard.
    pub fn read(&self) -> bool {
        self.run(false)
    }

    /// Does what has been posted or is due, if anything. Says whether it could.
    pub fn write(&self, now: Instant) -> bool {
        self.due() > now || self.run(true)
    }

    pub fn due(&self) -> Instant {
        Instant(if self.inbox.has_post.load(SeqCst) { 0 } else { self.due.load(SeqCst) })
    }

    /// It is readable when there is something to [read](Network::read).
    pub fn poller(&self) -> BorrowedFd<'_> {
        self.poller.as_fd()
    }

    /// For a worker that is about to sleep `until` then, which this may bring forward. Says whether it
    /// must watch the [poller](Network::poller), and [say when it stops](Network::end_watch).
    pub fn begin_watch(&self, until: &mut Instant) -> bool {
        let claim = self.watched_until.compare_exchange(0, u64::MAX, SeqCst, SeqCst);
        let due = self.due();
        // The watcher has not seen a time that was set after it fell asleep.
        if claim.err().is_none_or(|watched_until| due.0 < watched_until) {
            *until = due.min(*until);
        }
        if claim.is_ok() {
            self.watched_until.store(until.0.max(1), SeqCst);
        }
        claim.is_ok()
    }

    pub fn end_watch(&self) {
        self.watched_until.store(0, SeqCst);
    }

    /// A worker is between two turns.
    pub fn note_visit(&self, now: Instant) {
        self.visited_at.store(now.0, SeqCst);
    }

    /// Whether no worker has come by for so long, though it may have been needed.
    pub fn is_neglected(&self, patience: Duration, now: Instant) -> bool {
        let is_awaited = (1..=self.due().0).contains(&self.watched_until.load(SeqCst));
        !is_awaited && now - Instant(self.visited_at.load(SeqCst)) >= patience
    }

    fn run(&self, mut writes: bool) -> bool {
        for runs in 0..MAX_RUNS {
            // Either the holder sees what this thread has posted, or this thread sees the lock free.
            fence(SeqCst);
            if runs > 0 && !self.inbox.has_post.load(SeqCst) {
                break;
            }
            let Ok(mut held) = self.held.try_lock() else { return runs > 0 };
            self.run_once(&mut held, writes);
            writes = true;
        }
        true
    }

    fn run_once(&self, held: &mut Held, writes: bool) {
        let Held { switchboard, post, mailbags, node, read_at } = held;
        let now = Instant(self.started_at.elapsed().as_nanos() as u64);
        let mut out = |output| match output {
            Output::Frame(frame) => mailbags.deal(frame, *node),
            Output::News(news) => mailbags.add_for_all(|| Mail::Input(Input::Links(news))),
            Output::Packets(counts) => mailbags.add(0, Mail::Packets(counts)),
        };
        if !writes || now - *read_at >= READ_AGAIN || switchboard.has_unread() {
            *read_at = now;
            if switchboard.read(now, &mut out) {
                self.due.store(0, SeqCst);
            }
        }
        if writes {
            self.take_post(switchboard, post, now);
            self.due.store(switchboard.write(now, &mut out).0, SeqCst);
            let counts = switchboard.transport.counts();
            self.relayed.store(counts.relayed, SeqCst);
            self.dropped.store(counts.unroutable + counts.refused, SeqCst);
        }
        mailbags.send();
    }

    fn take_post(&self, switchboard: &mut Switchboard, post: &mut Post, now: Instant) {
        if !self.inbox.has_post.swap(false, SeqCst) {
            return;
        }
        std::mem::swap(post, &mut lock(&self.inbox.post));
        for job in post.jobs.drain(..) {
            match job {
                Job::Obey(order) => switchboard.transport.obey(order, now),
                Job::Letter(address, frame) => switchboard.send_letter(address, &frame, now),
                Job::Accept(peer) => switchboard.accept(*peer, now),
                Job::Resolved(resolved) => switchboard.resolved(resolved, now),
            }
        }
        post.frames.drain(..).for_each(|frame| switchboard.transport.send(frame, now));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}
