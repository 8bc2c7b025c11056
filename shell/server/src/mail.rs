//! The messages that a node's threads send to each other's [mailboxes](crate::mailbox).

use std::{sync::Arc, time::Instant};

use tallyport_connections::{Mover, spool::Progress};
use tallyport_model::{
    ClusterId, NodeId,
    disk::ShardCuts,
    event::Event,
    frame::Frame,
    health::PacketCount,
    request::{Answer, Request, Ticket},
    transport::Handling,
};
use tallyport_node::{Input, Stop};
use tallyport_redis::Response;

use crate::{mailbox::Mailbox, net::socket::Socket};

/// With this many messages unread by a worker, those that are not needed are dropped; with the second,
/// any frame is. All other mail is bounded by its senders.
const BUSY_MAILBOX: usize = 1 << 16;
const FULL_MAILBOX: usize = 1 << 18;

/// A message for a worker.
pub enum Mail {
    /// An input for the core, passed on unchanged.
    Input(Input),
    /// A request from a client of another worker, which this one is to coordinate.
    Forwarded(Forwarded),
    /// A response from another worker or the authenticator, for a client of this worker.
    Response(Ticket, Box<Response>),
    /// A new connection.
    Client(NewClient),
    /// A connection from a worker that has more to do.
    Mover(Box<Mover<Socket>>),
    /// The spooler has done something for a client of this worker.
    Spooled(Box<Progress>),
    /// Another thread has left something for this worker's table of connections, or for its thread.
    Wake,
    /// The users have changed.
    PolicyChanged,
    /// The bytes that this worker's caches may now hold.
    CacheAllowance(usize),
    /// For worker 0: what TCP has sent to each peer lately.
    Packets(Vec<(NodeId, PacketCount)>),
    /// Read no more from clients, and tell the acceptor once the last of them is answered and closed.
    CloseClients,
    /// Tell other nodes that this worker will publish no more, and then tell the acceptor.
    StopPublishing,
    /// Close so many idle connections, since the node is short of file descriptors.
    CloseIdleClients(usize),
    /// End the worker after this turn.
    Exit,
}

impl Mail {
    fn frame(&mut self) -> Option<&mut Frame> {
        match self {
            Mail::Input(Input::Frame(frame)) => Some(frame),
            _ => None,
        }
    }

    /// How many messages it stands for.
    pub fn weight(&mut self) -> usize {
        self.frame().map_or(1, |frame| frame.record_count())
    }

    /// Drops what is not worth queueing in a busy mailbox, and says whether anything is left.
    fn thin_out(&mut self, unread: usize) -> bool {
        self.frame().is_none_or(|frame| {
            unread < FULL_MAILBOX
                && frame.retain(|record| record.handling().contains(Handling::NEEDED))
        })
    }
}

/// Gathers mail for each worker, so that it takes one lock and one wake-up.
pub struct Mailbags(Vec<(Arc<Mailbox<Mail>>, Vec<Mail>)>);

impl Mailbags {
    pub fn new(mailboxes: &[Arc<Mailbox<Mail>>]) -> Mailbags {
        Mailbags(mailboxes.iter().map(|mailbox| (mailbox.clone(), Vec::new())).collect())
    }

    pub fn add(&mut self, worker: u16, mail: Mail) {
        self.0[usize::from(worker)].1.push(mail);
    }

    pub fn add_for_all(&mut self, mail: impl Fn() -> Mail) {
        self.0.iter_mut().for_each(|(_, bag)| bag.push(mail()));
    }

    /// Adds a frame that has reached `node`.
    pub fn deal(&mut self, frame: Frame, node: NodeId) {
        let workers = self.0.len() as u16;
        frame.deal(node, workers, |owner, part| self.add(owner, Mail::Input(Input::Frame(part))));
    }

    pub fn send(&mut self) {
        for (mailbox, bag) in self.0.iter_mut().filter(|(_, bag)| !bag.is_empty()) {
            mailbox.send_with(|waiting, unread| {
                if *unread >= BUSY_MAILBOX {
                    bag.retain_mut(|mail| mail.thin_out(*unread));
                }
                *unread += bag.iter_mut().map(Mail::weight).sum::<usize>();
                waiting.append(bag);
            });
        }
    }
}

/// A request that one worker has let in and passes to another.
pub struct Forwarded {
    pub ticket: Ticket,
    pub request: Request,
    /// The edition of the users against which its rights were checked.
    pub users_edition: u64,
}

impl Forwarded {
    /// The request, or else its refusal. Workers take up new users at different moments, and shards
    /// suppose that all which a worker sends was let in under its own edition.
    pub fn admit(self, users_edition: u64) -> Result<Request, Answer> {
        if self.users_edition == users_edition { Ok(self.request) } else { Err(Answer::Overloaded) }
    }
}

/// A message for the main thread.
pub enum Notice {
    /// SIGTERM: stop, once others have taken over.
    Terminate,
    /// SIGUSR1: the same, since the machine is shutting down.
    ShutDown,
    /// SIGINT: stop now.
    Interrupt,
    /// This cluster no longer needs the files that are in quarantine,
    /// unless they may hold writes that one of these cuts left out.
    DeleteQuarantined(ClusterId, ShardCuts),
    /// Those files must stay for now, but any that may hold such writes are to be reported.
    CompareQuarantined(ClusterId, ShardCuts),
    SyncCheckEnded,
    /// The core says that the node must stop, and why.
    Stop(Stop),
    /// A worker has closed all of its connections after [`Mail::CloseClients`].
    ClientsClosed,
    /// A worker has done what [`Mail::StopPublishing`] asks.
    PublishingStopped,
    /// An event for the log. Writing the log may block, which no worker may do.
    Event(Event),
}

/// A connection that the acceptor has admitted.
pub struct NewClient {
    pub socket: Socket,
    /// What `CLIENT ID` answers.
    pub id: u64,
    /// Whether it came to the cluster-mode port.
    pub is_cluster_mode: bool,
    /// It sent no command before this. It may have waited since in the port's queue or a mailbox.
    pub not_before: Instant,
}

/// A client whose TLS handshake is unfinished. It already counts as a connection of `worker`.
pub struct PendingClient {
    pub client: NewClient,
    pub worker: u16,
    pub since: Instant,
}
