//! Errands are the jobs of backups and restores that a command gives a node, with `TALLYPORT JOB`.
//!
//! The node only lends each a thread and a way to the shards, and [`RunErrand`] gives its bytes their meaning.
//! The command asks after an errand until it has ended, and each question waits a moment for that.
//! An errand that nobody asks after is given up, and one acts only under the users with which it was last asked after.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use tallyport_model::request::{Answer, Request};
use tallyport_redis::Response;

use crate::{
    auth::OnResponse,
    clients::console_requests::{ConsoleRequests, ConsoleResponse},
    config::Config,
    mail::{Forwarded, Mail},
    mailbox::Mailbox,
    system,
    worker::driver::coordinator_of,
};

/// The verb of `TALLYPORT`.
pub const VERB: &str = "job";
const USAGE: &str =
    "that is for `tallyport backup` and `restore`, of the release that this node runs";
const NO_ROOM: &str = "this node has too many jobs, or too large ones";
/// How long a question waits for its errand to end.
const HOLD: Duration = Duration::from_secs(1);
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(200);
/// A little over the time within which every request is answered.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// Further errands are refused.
const MAX_ERRANDS: usize = 128;
/// Brief errands and long ones have threads of their own, so that a checkpoint never waits for a base. Each kind has
/// one for so much of the node's memory, within these bounds.
const MEMORY_PER_THREAD: [usize; 2] = [256 << 20, 512 << 20];
const MOST_THREADS: usize = 16;
/// The threads of each kind share so many thirty-seconds of the node's memory, which the caches give up meanwhile.
const MEMORY_SHARES: [usize; 2] = [5, 6];
/// A node that is too small to keep to its memory still gives an errand what the smallest that does would.
const LEAST_MEMORY: usize = 256 << 20;
/// The orders that wait for a thread and the results that wait for a question take at most this fraction of it.
const WAITING_DIVISOR: usize = 32;
/// On a core that a worker wants too, an errand gets about a tenth.
const NICENESS: i32 = 10;

/// Does what an order says, and returns the result or a complaint.
pub type RunErrand = Arc<dyn Fn(&[u8], &Errand) -> Result<Vec<u8>, String> + Send + Sync>;

/// What a running errand may use of its node.
pub struct Errand {
    /// The most that it may take.
    pub memory: usize,
    /// Whether it is of the kind that no checkpoint waits for.
    pub is_long: bool,
    number: u64,
    /// It is gone once the errand is no longer wanted.
    shared: Weak<Progress>,
    workers: Arc<Workers>,
}

#[derive(Default)]
struct Progress {
    bytes: AtomicU64,
    users_edition: AtomicU64,
}

struct Workers {
    mailboxes: Vec<Arc<Mailbox<Mail>>>,
    requests: Arc<ConsoleRequests>,
    memory: usize,
}

impl Errand {
    /// Notes that it has got so much further, and returns whether it is still wanted.
    pub fn note_progress(&self, bytes: usize) -> bool {
        self.shared.upgrade().map(|it| it.bytes.fetch_add(bytes as u64, Relaxed)).is_some()
    }

    /// Has a worker coordinate a request, and returns the answer if one comes.
    pub fn ask(&self, request: Request) -> Option<Answer> {
        let Workers { mailboxes, requests, memory } = &*self.workers;
        let users_edition = self.shared.upgrade()?.users_edition.load(Relaxed);
        let worker =
            coordinator_of(&request, (self.number % mailboxes.len() as u64) as u16, *memory);
        let (ticket, reply) = requests.open();
        let forwarded = Forwarded { ticket, request, users_edition };
        mailboxes[usize::from(worker)].send(Mail::Forwarded(forwarded));
        match reply.recv_timeout(REQUEST_TIMEOUT).inspect_err(|_| requests.abandon(ticket)) {
            Ok(ConsoleResponse::Answer(answer)) => Some(answer),
            _ => None,
        }
    }
}

enum Event {
    /// The command's words, and the edition of the users under which it was let in.
    Asked(Vec<String>, u64, OnResponse),
    /// The errand's ID, and whether it is long.
    Ended(u64, bool, Result<Vec<u8>, String>),
    Stopped,
}

/// The way to the thread that keeps a node's errands. That ends, and gives them all up, when this is dropped.
pub struct Errands(Sender<Event>);

impl Errands {
    pub fn start(
        config: &Config,
        mailboxes: Vec<Arc<Mailbox<Mail>>>,
        requests: Arc<ConsoleRequests>,
    ) -> io::Result<Errands> {
        let (events, inbox) = mpsc::channel();
        let memory = config.memory.max(LEAST_MEMORY);
        let threads = MEMORY_PER_THREAD.map(|each| (memory / each).clamp(1, MOST_THREADS));
        let keeper = Keeper {
            run: config.run_errand.clone(),
            workers: Arc::new(Workers { mailboxes, requests, memory: config.memory }),
            events: events.clone(),
            free_threads: threads,
            memory_each: [0, 1].map(|kind| memory / 32 * MEMORY_SHARES[kind] / threads[kind]),
            waiting_room: memory / WAITING_DIVISOR,
            errands: VecDeque::new(),
            begun: 0,
        };
        thread::Builder::new().name("errands".into()).spawn(move || keeper.run(&inbox))?;
        Ok(Errands(events))
    }

    /// The words are an ID and then, unless it only asks after that errand, `brief` or `long` and the order in base64.
    /// The answer is the bytes that it has got through, and once it has ended its result in base64.
    pub fn ask(&self, words: Vec<String>, users_edition: u64, answer: OnResponse) {
        _ = self.0.send(Event::Asked(words, users_edition, answer));
    }
}

impl Drop for Errands {
    fn drop(&mut self) {
        _ = self.0.send(Event::Stopped);
    }
}

struct Keeper {
    run: RunErrand,
    workers: Arc<Workers>,
    events: Sender<Event>,
    /// For brief errands, and for long ones.
    free_threads: [usize; 2],
    memory_each: [usize; 2],
    /// The most bytes of orders and results that it keeps.
    waiting_room: usize,
    /// In the order in which they came.
    errands: VecDeque<Kept>,
    begun: u64,
}

struct Kept {
    id: u64,
    is_long: bool,
    /// Until it has a thread.
    order: Option<Vec<u8>>,
    progress: Arc<Progress>,
    result: Option<Result<Vec<u8>, String>>,
    asked_at: Instant,
    question: Option<OnResponse>,
}

impl Keeper {
    fn run(mut self, inbox: &Receiver<Event>) {
        loop {
            match inbox.recv_timeout(if self.errands.is_empty() { Duration::MAX } else { TICK }) {
                Ok(Event::Asked(words, users_edition, answer)) => match self.find(&words) {
                    Ok(errand) => {
                        errand.progress.users_edition.store(users_edition, Relaxed);
                        errand.reply();
                        (errand.asked_at, errand.question) = (Instant::now(), Some(answer));
                    }
                    Err(complaint) => answer(Response::Admin(Err(complaint.into()))),
                },
                Ok(Event::Ended(id, is_long, mut result)) => {
                    if result.as_ref().is_ok_and(|it| !self.has_room_for(it.len())) {
                        result = Err(NO_ROOM.into());
                    }
                    self.free_threads[usize::from(is_long)] += 1;
                    if let Some(errand) = self.errands.iter_mut().find(|it| it.id == id) {
                        errand.result = Some(result);
                    }
                }
                Err(RecvTimeoutError::Timeout) => {}
                Ok(Event::Stopped) | Err(RecvTimeoutError::Disconnected) => return,
            }
            self.errands.retain_mut(|errand| {
                let waited = errand.asked_at.elapsed();
                let has_replied = (errand.result.is_some() || waited >= HOLD) && errand.reply();
                !(has_replied && errand.result.is_some()) && waited < ABANDONED_AFTER
            });
            self.begin_waiting();
        }
    }

    fn find(&mut self, words: &[String]) -> Result<&mut Kept, &'static str> {
        let (id, rest) = words.split_first().ok_or(USAGE)?;
        let id = id.parse().map_err(|_| USAGE)?;
        if let Some(place) = self.errands.iter().position(|it| it.id == id) {
            return Ok(&mut self.errands[place]);
        }
        let (kind, order) = rest.split_first().ok_or("this node has no such job")?;
        let bytes = order.iter().map(String::len).sum::<usize>() / 4 * 3;
        // mutant: waiting_jobs_are_bounded
        if self.errands.len() >= MAX_ERRANDS || !self.has_room_for(bytes) {
            return Err(NO_ROOM);
        }
        let order = Some(BASE64_STANDARD.decode(order.concat()).map_err(|_| USAGE)?);
        let ((progress, result, question), is_long) = (Default::default(), kind == "long");
        let asked_at = Instant::now();
        self.errands.push_back(Kept { id, is_long, order, progress, result, asked_at, question });
        Ok(self.errands.back_mut().expect("it has just been added"))
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        let results = self.errands.iter().filter_map(|it| it.result.as_ref()?.as_ref().ok());
        let kept = self.errands.iter().filter_map(|it| it.order.as_ref()).chain(results);
        kept.map(Vec::len).sum::<usize>() + bytes <= self.waiting_room
    }

    fn begin_waiting(&mut self) {
        for Kept { id, is_long, order, progress, .. } in &mut self.errands {
            let free = &mut self.free_threads[usize::from(*is_long)];
            let Some(order) = order.take_if(|_| *free > 0) else { continue };
            (*free, self.begun) = (*free - 1, self.begun + 1);
            let (shared, workers) = (Arc::downgrade(progress), self.workers.clone());
            let memory = self.memory_each[usize::from(*is_long)];
            let errand = Errand { memory, is_long: *is_long, number: self.begun, shared, workers };
            let (id, is_long, run, events) = (*id, *is_long, self.run.clone(), self.events.clone());
            let work = move || {
                system::lower_priority(NICENESS);
                _ = events.send(Event::Ended(id, is_long, run(&order, &errand)));
            };
            if let Err(error) = thread::Builder::new().name("errand".into()).spawn(work) {
                _ = self.events.send(Event::Ended(id, is_long, Err(error.to_string())));
            }
        }
    }
}

impl Kept {
    /// Answers the question that waits, and returns whether there was one.
    fn reply(&mut self) -> bool {
        let Some(answer) = self.question.take() else { return false };
        let bytes = self.progress.bytes.load(Relaxed);
        answer(Response::Admin(match &self.result {
            None => Ok(bytes.to_string()),
            Some(Ok(result)) => Ok(format!("{bytes} {}", BASE64_STANDARD.encode(result))),
            Some(Err(complaint)) => Err(complaint.replace(['\r', '\n'], " ")),
        }));
        true
    }
}
