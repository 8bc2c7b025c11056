//! Moves a connection to another of the node's workers, without its client knowing.
//!
//! A connection moves only while it is at rest: all that was read from it is answered and written, and
//! it has no block, watch, snapshot or subscription. No ticket, queue or coordinator then knows of it.
//! One that has ever published stays, since only its worker can keep its messages in order.
//! A busy one is never at rest by chance, so its input is left in the socket until it is. If that takes
//! long, as when a shard is lost, the connection stays and is left alone for a while.
//!
//! Between two tables a connection is in neither. The one that takes it therefore applies any change of
//! the users and any standstill that it has missed. `CLIENT LIST` and `CLIENT KILL` visit the tables in
//! turn, and must meet each connection once, so they and moves wait for each other.
//!
//! A connection's commits are in order because its worker's clock has passed each before the next begins.
//! So the connection brings that clock's reading with it, as a message does.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::{Instant, Timestamp, coverage};
use tallyport_node::standstill::{MAX_SLEEP, has_stood_still};
use tallyport_redis::Policy;

use super::{Clients, connection::Connection};
use crate::{
    ClientLoad, Stream,
    inbox::{Notice, lock},
};

/// The longest that a connection's input is left unread for the sake of a move.
pub(super) const PATIENCE: Duration = Duration::from_millis(50);
/// A connection that could not be moved is not chosen again for this long.
pub(super) const RESPITE: Duration = Duration::from_secs(30);

/// What a node's tables know of each other's moves.
#[derive(Default)]
pub(crate) struct Moves {
    /// The latest move is over by this time. Loads that were measured earlier are out of date.
    settled_at: Instant,
    /// How many connections are between two tables, and how many surveys have been asked for and have not ended.
    in_transit: usize,
    surveys: usize,
    /// Those surveys that wait for such a connection to arrive, each with the first worker on its round.
    held: Vec<(u16, Notice)>,
}

impl ClientLoad {
    /// Whether a move may begin now, on the strength of what has been measured since `measured_from`.
    pub(super) fn claim_move(&self, measured_from: Instant, now: Instant) -> bool {
        let mut moves = lock(&self.moves);
        let may = moves.settled_at <= measured_from;
        if may {
            moves.settled_at = now + PATIENCE;
        }
        may
    }

    /// Sends a survey to its first worker, once every connection is in some table.
    pub(super) fn begin_survey(&self, worker: u16, survey: Notice) {
        let mut moves = lock(&self.moves);
        moves.surveys += 1;
        // mutant: move_survey
        if moves.in_transit > 0 {
            coverage::reached("connections: a survey waits for a move");
            moves.held.push((worker, survey));
        } else {
            drop(moves);
            self.notify(worker, survey);
        }
    }

    pub(super) fn end_survey(&self) {
        lock(&self.moves).surveys -= 1;
    }

    fn begin_transit(&self) -> bool {
        let mut moves = lock(&self.moves);
        moves.in_transit += usize::from(moves.surveys == 0);
        moves.surveys == 0
    }

    fn end_transit(&self) {
        let mut moves = lock(&self.moves);
        moves.in_transit -= 1;
        let held = if moves.in_transit == 0 { std::mem::take(&mut moves.held) } else { Vec::new() };
        drop(moves);
        held.into_iter().for_each(|(worker, survey)| self.notify(worker, survey));
    }
}

/// A move whose connection has yet to come to rest.
#[derive(Clone, Copy)]
pub(super) struct Move {
    key: usize,
    to: u16,
    pub deadline: Instant,
}

/// A connection that has left its table. It must be given to [`Clients::adopt`].
pub struct Mover<S> {
    /// The worker that is to adopt it.
    pub to: u16,
    connection: Connection<S>,
    clock: Timestamp,
    /// The policy and `Clients::awake_at` of the table that it has left.
    policy: Arc<Policy>,
    awake_at: Option<Instant>,
}

impl<S> Mover<S> {
    /// Its socket, whose events must now go to the other worker.
    pub fn socket(&mut self) -> &mut S {
        &mut self.connection.wire.socket
    }
}

impl<S: Stream> Clients<S> {
    /// Stops reading a connection so that it can go to worker `to`, unless it cannot or another is about to go.
    pub fn begin_move(&mut self, key: usize, to: u16, now: Instant) {
        if let Some(connection) = self.connections.get_mut(key)
            && connection.may_move()
            && self.moving.is_none()
        {
            connection.is_leaving = true;
            self.moving = Some(Move { key, to, deadline: now + PATIENCE });
        }
    }

    /// Gives up the connection that is to move, once it is at rest. It must be called after each [`Clients::flush`].
    /// `clock` is the worker's [latest timestamp](tallyport_node::Worker::latest_timestamp).
    #[inline]
    pub fn take_mover(&mut self, clock: Timestamp, now: Instant) -> Option<Mover<S>> {
        let Move { key, to, deadline } = self.moving?;
        let connection = &mut self.connections[key];
        // mutant: move_at_rest
        if connection.is_at_rest() && self.load.begin_transit() {
            return Some(self.release(key, to, clock));
        }
        if now >= deadline || !connection.may_move() {
            coverage::reached("connections: a move is given up");
            (connection.is_leaving, connection.stays_until) = (false, now + RESPITE);
            self.moving = None;
            self.add_to_rotation(key);
        }
        None
    }

    fn release(&mut self, key: usize, to: u16, clock: Timestamp) -> Mover<S> {
        self.load.connections[usize::from(to)].fetch_add(1, Relaxed);
        let connection = self.remove(key);
        self.report_buffered();
        Mover { to, connection, clock, policy: self.policy.clone(), awake_at: self.awake_at }
    }

    /// Takes a connection from another table, under [`Clients::next_key`]. This table's policy must be no older
    /// than that one's, and the time must be read afresh.
    #[must_use = "the worker must observe this timestamp before it takes the connection's calls"]
    pub fn adopt(&mut self, mover: Mover<S>, now: Instant) -> Timestamp {
        coverage::reached("connections: a connection moves");
        self.note_time(now);
        let Mover { mut connection, clock, policy, awake_at, .. } = mover;
        let key = self.next_key();
        connection.reseat(self.worker, key);
        connection.ended = self.closing;
        // mutant: move_policy
        if !Arc::ptr_eq(&policy, &self.policy) {
            connection.session.change_policy(self.policy.clone());
        }
        self.seat(connection);
        // mutant: move_standstill
        if awake_at.is_some_and(|before| has_stood_still(now - before, MAX_SLEEP)) {
            self.note_standstill(key, awake_at, now);
        }
        self.add_to_rotation(key);
        self.schedule_flush(key);
        self.load.moved.fetch_add(1, Relaxed);
        self.load.end_transit();
        clock
    }
}
