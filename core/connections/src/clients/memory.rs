//! Keeps the clients within their memory, without hanging up on a user.
//!
//! A client that loses its connection may send its whole pipeline again, and so repeat the writes that
//! have committed. So as memory runs short, connections read and write in smaller units. Over the budget,
//! those that hold most have their replies moved to the disk, and then their unfinished blocks and large
//! commands refused. So are large answers to the joined copies of a transaction, and further over it, those
//! to reads. A user's connection is closed only at twice the budget, which takes a disk that has no room,
//! or very many connections that have stalled.

use std::sync::atomic::Ordering::Relaxed;

use tallyport_model::{
    Threshold, coverage,
    request::{Answer, Outcome, Ticket},
    step::OutputsRef,
};
use tallyport_redis::{Response, limits::BUFFER_BYTES};

use super::{Clients, connection::Connection};
use crate::{ClientLoad, Stream};

/// Blocks leave this fraction of the memory free, so that they are refused before anything else is.
const HEADROOM_DIVISOR: usize = 8;
/// When memory is short, the connections that have not logged in may keep this fraction of it.
const UNAUTHENTICATED_DIVISOR: usize = 16;
/// No more than this many times the budget is held, not even in the middle of a turn.
const HARD_FACTOR: usize = 2;
/// The smallest unit in which a connection is read and written.
const LEAST_UNIT_BYTES: Threshold = Threshold::new(4 << 10, 100);
/// No smaller output is moved to the disk.
const LEAST_SPOOLED_BYTES: Threshold = Threshold::new(16 << 10, 50);
/// A joined copy is given an answer of this size however short memory is.
const SPARED_COPY_BYTES: usize = 1 << 10;

impl ClientLoad {
    /// What the clients hold, with the replies that are on their way to the disk.
    fn held(&self) -> usize {
        self.buffered.load(Relaxed) + self.spooler.unwritten_bytes()
    }

    pub(super) fn is_far_over_budget(&self) -> bool {
        self.buffered.load(Relaxed) / HARD_FACTOR > self.max_buffered
    }

    fn is_over_budget(&self) -> bool {
        self.buffered.load(Relaxed) > self.max_buffered
    }
}

/// Whether a response is admitted however short memory is.
#[inline(always)]
pub(super) fn is_small(response: &Response) -> bool {
    match response {
        Response::Answer(Answer::Snapshot { outputs, .. }) => is_small_read(outputs.view()),
        Response::Answer(Answer::Final(Outcome::Committed { outputs, .. })) => {
            outputs.as_bytes().len() <= SPARED_COPY_BYTES
        }
        _ => false,
    }
}

/// The same for the outputs of a read.
#[inline(always)]
pub(super) fn is_small_read(outputs: OutputsRef) -> bool {
    outputs.as_bytes().len() <= LEAST_SPOOLED_BYTES.get()
}

impl<S: Stream> Clients<S> {
    pub(super) fn room_for_blocks(&self) -> usize {
        let ClientLoad { max_buffered, buffered, .. } = &*self.load;
        (max_buffered - max_buffered / HEADROOM_DIVISOR).saturating_sub(buffered.load(Relaxed))
    }

    /// How much a connection may read ahead, and leave unsent. It has a few buffers, and each may double.
    pub(super) fn unit(&self) -> usize {
        let free = self.load.max_buffered.saturating_sub(self.load.buffered.load(Relaxed));
        let sharers = self.load.connections.len() * (self.pipelining + 1);
        if free >= 4 * BUFFER_BYTES * sharers {
            return BUFFER_BYTES;
        }
        (free / 4 / sharers).max(LEAST_UNIT_BYTES.get())
    }

    /// Whether a connection is to get a response. A read has no effect, so it can still be refused.
    /// So can a joined copy. It goes sooner, since thousands share one outcome and are answered at once.
    pub(super) fn admits_answer(&self, ticket: Ticket, response: &Response) -> bool {
        let max = self.load.max_buffered;
        let (outputs, room, spared) = match response {
            Response::Answer(Answer::Snapshot { outputs, .. }) => {
                (outputs, max.saturating_add(max / 2), LEAST_SPOOLED_BYTES.get())
            }
            Response::Answer(Answer::Final(Outcome::Committed { outputs, .. }))
                if self.joined == Some(ticket) =>
            {
                (outputs, max, SPARED_COPY_BYTES)
            }
            _ => return true,
        };
        self.load.held() <= room || outputs.size() <= spared
    }

    /// While the node is over its budget, takes memory from connections that hold more than an even share.
    #[inline]
    pub(super) fn keep_within_budget(&mut self) {
        self.report_buffered();
        if self.load.is_over_budget() {
            self.take_memory_back();
        }
    }

    #[cold]
    fn take_memory_back(&mut self) {
        coverage::reached("connections: the clients are over their budget");
        self.close_strangers();
        let share = self.load.max_buffered / self.load.total_connections().max(1);
        // The first step costs its client nothing, so it is taken with all who hold much.
        let steps = [
            (share.min(BUFFER_BYTES), Self::spool_replies as fn(&mut Self, usize)),
            (share, Self::shed_unfinished),
            (share, Self::close_hoarder),
        ];
        for (spared, step) in steps {
            for (_, key) in self.holdings(true).into_iter().take_while(|it| it.0 > spared) {
                if !self.load.is_over_budget() {
                    return;
                }
                step(self, key);
                if let Some(connection) = self.connections.get_mut(key) {
                    connection.update_buffered(&mut self.buffered);
                }
                self.report_buffered();
            }
        }
    }

    /// What each connection that has logged in holds, or each that has not, with the largest first.
    fn holdings(&self, is_logged_in: bool) -> Vec<(usize, usize)> {
        let chosen =
            self.connections.iter().filter(|it| it.1.session.is_logged_in() == is_logged_in);
        // What is withheld is no fault of a user's, and its buffer may be twice as large.
        let excused = |it: &Connection<S>| if is_logged_in { 2 * it.withheld } else { 0 };
        let mut holdings: Vec<_> =
            chosen.map(|(key, it)| (it.buffered.saturating_sub(excused(it)), key)).collect();
        holdings.sort_unstable_by(|a, b| b.cmp(a));
        holdings
    }

    /// Those that have not logged in go first if they hold much together, or they could crowd out any user.
    fn close_strangers(&mut self) {
        let allowed =
            self.load.max_buffered / UNAUTHENTICATED_DIVISOR / self.load.connections.len();
        let holdings = self.holdings(false);
        let mut held: usize = holdings.iter().map(|it| it.0).sum();
        for (bytes, key) in holdings {
            if held <= allowed || !self.load.is_over_budget() {
                return;
            }
            held -= bytes;
            self.evict(key);
        }
    }

    fn spool_replies(&mut self, key: usize) {
        let Connection { wire, session, withheld, .. } = &mut self.connections[key];
        if session.output().len() >= LEAST_SPOOLED_BYTES.get()
            && *withheld == 0
            && wire.can_spool_output()
            && self.load.spooler.unwritten_bytes() < self.load.max_buffered
        {
            wire.spool_output(session.take_output());
            session.limit_output(0);
            self.schedule_flush(key);
        }
        // A large command that is being read is about to need its room.
        let Connection { session, arriving, .. } = &mut self.connections[key];
        if arriving.as_ref().is_none_or(|arriving| !arriving.may_read) {
            session.shrink();
        }
    }

    fn shed_unfinished(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        connection.session.shed_block();
        if connection.session.large_command().is_some() && connection.session.shed_large_command() {
            connection.session.shrink();
            self.large_requests.dequeue(key, &mut connection.arriving);
            self.add_to_rotation(key);
        }
    }

    fn close_hoarder(&mut self, key: usize) {
        if self.load.is_far_over_budget() {
            self.evict(key);
        }
    }

    fn evict(&mut self, key: usize) {
        self.evicted += 1;
        self.close(key);
        self.report_buffered();
    }
}
