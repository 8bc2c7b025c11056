//! One client's socket and session, and what is decided about that client alone.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_model::{Instant, coverage};
use tallyport_redis::Session;

use super::{backlog::Backlog, departure::Departure, large_requests::Arriving, linger::Linger};
use crate::{
    ClientLoad, Stream,
    inbox::{Notice, lock},
    usage::UsagePlace,
    waiters::Place,
    wire::Wire,
};

/// A client that has taken none of its replies for this long has stalled, and its input is spooled.
pub(super) const STALL: Duration = Duration::from_millis(50);
/// If the spool is full, its input is refused after this long.
const LONG_STALL: Duration = Duration::from_millis(500);
/// A client that was sent a reply more lately than this may be in the middle of a pipeline.
pub(super) const IDLE_TIME: Duration = Duration::from_secs(1);

/// What becomes of the input for which a session has no room.
#[derive(Clone, Copy, PartialEq)]
enum Excess {
    Left,
    Spooled,
    Refused,
}

/// One client: its socket, its session, and its places in the lists of the table.
pub(super) struct Connection<S> {
    pub wire: Wire<S>,
    pub session: Session,
    /// Tells it from the connections that have had its key in this table before.
    pub seat: u64,
    /// How many calls it has in flight.
    pub calls: usize,
    pub usage: UsagePlace,
    /// When it was last found to have input.
    pub read_at: Instant,
    /// When the client last took any output, if it ever has.
    pub written_at: Option<Instant>,
    /// Its earliest place in `Clients::timers`.
    pub timer: Option<Instant>,
    /// When to see whether it has fallen idle, unless it has done nothing since that was last found.
    pub idle_look: Option<Instant>,
    excess: Excess,
    /// Whether it is in `Clients::to_flush`, and in `Clients::rotation`.
    pub to_flush: bool,
    pub in_rotation: bool,
    /// Whether it has been read in this turn.
    pub was_read: bool,
    /// The value of `Clients::awake_at` at its last read, and what its socket had received before that.
    pub last_read: (Option<Instant>, u64),
    /// Set while its input may have waited during a standstill.
    pub backlog: Option<Backlog>,
    /// Set while it is being sent away.
    pub departure: Option<Departure>,
    /// How much of its output is being kept from the client because of either.
    pub withheld: usize,
    /// Whether its socket has left some output untaken, all of which must be offered again.
    pub is_backed_up: bool,
    /// No more will be read, but the client may still be waiting for replies.
    pub ended: bool,
    /// Set once the node has chosen to end it, or owes it nothing more.
    pub linger: Option<Linger>,
    /// Its part of the table's sum of memory.
    pub buffered: usize,
    /// Whether it holds the node's one large page, which is no part of that.
    pub has_large_page: bool,
    /// Set while a large command is arriving.
    pub arriving: Option<Arriving>,
    /// Whether it is counted in the table's count of those that are pipelining.
    pub is_pipelining: bool,
    /// Since when it has had some subscription, if it has any.
    pub subscribed_at: Instant,
    /// The number of the first message to come since then. An earlier one that names its key is for a
    /// connection that has ended, and may be out of order or follow a gap.
    pub first_message: u64,
    /// Whether to pass over one could leave a hole, as it would once it has been given any since.
    pub has_heard: bool,
    /// Whether it has been given a message. This outlasts its subscriptions until `suspect_until`.
    pub is_listener: bool,
    /// When it began to subscribe. This too outlasts its subscriptions until `suspect_until`.
    pub first_subscribed_at: Instant,
    /// Until when a gap closes it for the sake of subscriptions that it has ended.
    pub suspect_until: Instant,
    /// Whether it waits for the response to an unsubscription, and so may yet be given messages before that.
    pub is_unsubscribing: bool,
    /// Its commands in the current period of [`balance`](super::balance).
    pub recent_commands: u64,
    /// Whether it is left unread so that it can move to another worker, and when that may next be tried.
    pub is_leaving: bool,
    pub stays_until: Instant,
    /// Whether its worker may have been given messages of its to publish, which later ones must follow.
    pub has_published: bool,
    /// Set while a blocking pop waits.
    place: Option<Box<Place>>,
}

impl<S: Stream> Connection<S> {
    pub fn new(wire: Wire<S>, session: Session) -> Connection<S> {
        Connection {
            seat: 0,
            calls: 0,
            usage: UsagePlace::default(),
            read_at: Instant(0),
            written_at: None,
            timer: None,
            idle_look: None,
            excess: Excess::Left,
            to_flush: false,
            in_rotation: false,
            was_read: false,
            last_read: (None, 0),
            backlog: None,
            departure: None,
            withheld: 0,
            is_backed_up: false,
            ended: false,
            linger: None,
            buffered: 0,
            has_large_page: false,
            arriving: None,
            is_pipelining: false,
            subscribed_at: Instant(0),
            first_message: 0,
            has_heard: false,
            is_listener: false,
            first_subscribed_at: Instant(0),
            suspect_until: Instant(0),
            is_unsubscribing: false,
            recent_commands: 0,
            is_leaving: false,
            stays_until: Instant(0),
            has_published: false,
            place: None,
            wire,
            session,
        }
    }

    /// Readies a connection that was at rest for another table. Of what the last one noted, only the times are kept.
    pub fn reseat(&mut self, worker: u16, key: usize) {
        self.wire.reseat(worker, key);
        (self.to_flush, self.in_rotation, self.was_read, self.timer) = (false, false, false, None);
        (self.buffered, self.is_pipelining, self.idle_look) = (0, false, None);
        (self.recent_commands, self.is_leaving) = (0, false);
    }

    /// Whether it would soon be [at rest](Connection::is_at_rest), if it were not read and its calls were answered.
    pub fn may_move(&self) -> bool {
        self.session.may_change_workers()
            // mutant: move_publisher
            && !(self.ended || self.is_backed_up || self.has_large_page || self.has_published)
            && (self.backlog.is_none() && self.departure.is_none() && self.arriving.is_none())
            && !(self.wire.has_spooled_input() || self.wire.has_spooled_output())
    }

    /// Whether its worker holds nothing for it, and owes it nothing.
    pub fn is_at_rest(&self) -> bool {
        self.may_move() && self.calls == 0 && self.session.is_at_rest()
    }

    /// Whether a flush has nothing to review: it is not stalled, stale, blocked, ending or being sent a large command.
    #[inline(always)]
    pub fn is_undisturbed(&self) -> bool {
        !(self.ended || self.is_backed_up || self.excess != Excess::Left)
            && (self.backlog.is_none() && self.departure.is_none() && self.linger.is_none())
            && (self.arriving.is_none() && self.place.is_none() && !self.wire.has_spooled_output())
            && self.session.is_undisturbed()
    }

    pub fn may_read(&self) -> bool {
        self.session.wants_input()
            && !self.ended
            && !self.is_leaving
            && (!self.must_reconnect() || self.session.needs_input_to_end())
            && self.arriving.as_ref().is_none_or(|arriving| arriving.may_read)
    }

    /// Whether a visit would read or spool anything.
    #[inline]
    pub fn has_input_to_take(&self) -> bool {
        if !self.wire.is_readable() && !self.wire.is_sending() {
            return false;
        }
        match self.may_read() {
            true => self.wire.is_readable(),
            false if self.linger.is_some() => self.wire.is_sending(),
            false => self.may_spool(),
        }
    }

    /// Whether its writes would be refused without end, so that it is to be ended at the next safe place.
    fn must_reconnect(&self) -> bool {
        self.backlog.as_ref().is_some_and(|backlog| backlog.is_endless(&self.session))
            && !self.wire.has_spooled_input()
    }

    pub fn may_spool(&self) -> bool {
        self.excess == Excess::Spooled && !self.ended && self.wire.can_spool_input()
    }

    /// The end of so long a time in which the client has taken nothing.
    pub fn after_last_write(&self, time: Duration) -> Instant {
        self.written_at.map_or(Instant(0), |at| at + time)
    }

    /// Decides what becomes of excess input. Returns when to decide again, if no event will say so.
    pub fn review_stall(&mut self, now: Instant) -> Option<Instant> {
        // A blocking command must notice that its client has hung up, and that news comes behind all input.
        let is_blocked = self.session.blocked_command().is_some();
        let is_stuck =
            (self.is_backed_up || is_blocked) && self.session.is_logged_in() && !self.ended;
        if !is_stuck || now < self.after_last_write(STALL) {
            self.excess = Excess::Left;
            return (is_stuck && self.wire.is_sending()).then(|| self.after_last_write(STALL));
        }
        let must_refuse = self.wire.is_input_full() && self.wire.is_sending();
        if self.excess == Excess::Refused || must_refuse && now >= self.after_last_write(LONG_STALL)
        {
            self.excess = Excess::Refused;
            coverage::reached("connections: input is refused for want of room");
            self.session.refuse_input();
            return None;
        }
        // mutant: stalled_input_is_left
        self.excess = Excess::Spooled;
        must_refuse.then(|| self.after_last_write(LONG_STALL))
    }

    /// Writes once, and says whether more could be written at once.
    pub fn write(&mut self, now: Instant) -> io::Result<bool> {
        let Connection { wire, session, withheld, .. } = self;
        let offered = &session.output()[..session.output().len().saturating_sub(*withheld)];
        let written = wire.write(offered)?;
        self.is_backed_up = written < offered.len() || wire.has_spooled_output();
        session.written(written);
        self.note_written(written, now);
        // If the socket takes all of a stream that is ready, no event will ask for the rest.
        Ok(!self.is_backed_up && self.session.output().len() > self.withheld)
    }

    pub fn note_written(&mut self, bytes: usize, now: Instant) {
        if bytes > 0 {
            self.written_at = Some(now);
            self.backlog.iter_mut().for_each(|backlog| backlog.note_written(bytes));
            self.linger.iter_mut().for_each(Linger::note_write);
        }
    }

    pub fn is_all_written(&self) -> bool {
        self.session.output().is_empty() && !self.is_backed_up
    }

    /// Whether it may be closed without cutting a pipeline short, as far as the node can tell.
    pub fn is_idle(&self, now: Instant) -> bool {
        let Connection { wire, session, .. } = self;
        !session.is_waiting()
            && session.subscriptions().next().is_none()
            && session.output().is_empty()
            && session.is_between_commands()
            && !wire.has_spooled_output()
            && !wire.has_spooled_input()
            && !wire.is_sending()
            && now >= self.after_last_write(IDLE_TIME)
    }

    /// Ends the backlog or the connection, if there is evidence for either. Otherwise says how much of the output to withhold.
    pub fn review_backlog(&mut self, unit: usize, spare: usize) -> usize {
        let Connection { wire, session, backlog, .. } = self;
        backlog.take_if(|backlog| {
            let received = wire.socket.received();
            !wire.has_spooled_input()
                && !wire.socket.is_readable()
                && backlog.has_ended(received, session, || wire.socket.inflow())
        });
        if !self.ended && self.must_reconnect() && self.session.can_end_here() {
            coverage::reached("connections: one that is never quiet after a standstill is ended");
            self.send_away();
        }
        let Connection { wire, session, backlog, .. } = self;
        let backlog = backlog.as_ref().filter(|_| !self.ended && !self.is_backed_up);
        let limit = backlog.map_or(unit, |it| it.output_limit(session, spare));
        session.limit_output(if wire.has_spooled_output() { 0 } else { limit });
        backlog.map_or(0, |it| it.withheld_bytes(session, limit))
    }

    /// Stops reading if it is being sent away and that is safe. Otherwise says how much to withhold.
    pub fn review_departure(&mut self, now: Instant) -> usize {
        let Some(departure) = self.departure.as_ref().filter(|_| !self.ended) else { return 0 };
        let silence =
            if self.wire.socket.has_input() { Duration::ZERO } else { now - self.read_at };
        if !self.wire.has_spooled_input() && departure.may_end(silence, &self.session) {
            coverage::reached("connections: a client is sent away");
            self.send_away();
            0
        } else if self.is_backed_up {
            0
        } else {
            departure.withheld_bytes(silence, &self.session)
        }
    }

    /// Has it answer what it has read, and discard all further input.
    pub fn end(&mut self) {
        self.ended = true;
        self.linger.get_or_insert_default();
    }

    /// The same for a client that is at work, and so is given its time to close its own side.
    fn send_away(&mut self) {
        self.ended = true;
        self.linger.get_or_insert_default().is_sending = true;
    }

    /// Reads a connection that lingers, at most once.
    pub fn discard_input(&mut self, scratch: &mut [u8]) {
        if let Some(linger) = &mut self.linger {
            linger.is_sending |= self.wire.discard_input(scratch);
        }
    }

    /// Ends a connection that is owed nothing more. Says whether it can be closed yet.
    pub fn finish(&mut self, now: Instant) -> bool {
        self.end();
        self.wire.socket.presume_readable();
        self.discard_input(&mut [0; 64]);
        let Connection { wire, session, linger, .. } = self;
        let (linger, undelivered) = (linger.get_or_insert_default(), wire.socket.undelivered());
        if linger.note_last_reply() {
            linger.is_sending |= session.is_shared() && now < self.read_at + IDLE_TIME;
            wire.socket.end_output();
        }
        let is_stranger = !session.is_logged_in() && !session.is_dismissed();
        wire.has_ended() || is_stranger || linger.may_close(undelivered)
    }

    /// Keeps a sum of the connections' memory true for this one. A user's connection does not count
    /// for merely being open, since it would then be closed for what it cannot give back.
    pub fn update_buffered(&mut self, sum: &mut usize) {
        let own = match self.session.is_logged_in() {
            true => 0,
            false => size_of::<Self>() + self.wire.socket.idle_bytes(),
        };
        let spared = if self.has_large_page { self.session.stream_bytes() } else { 0 };
        let bytes = own + self.session.buffered_bytes() + self.wire.buffered_bytes() - spared;
        *sum = *sum + bytes - std::mem::replace(&mut self.buffered, bytes);
    }

    /// Lets a blocking pop go on, and keeps its place in line. Returns when to do so again.
    #[inline]
    pub fn review_blocked(
        &mut self,
        load: &ClientLoad,
        seat: (u16, usize),
        now: Instant,
    ) -> Option<Instant> {
        let command = self.session.blocked_command();
        if let Some(place) = self.place.as_ref().filter(|place| Some(place.command) != command) {
            if self.session.has_pop_lacked_shard() {
                let warned = lock(&load.waiters).note_failure(place, now);
                wake_waiters(warned, load);
            }
            self.stop_waiting(load);
        }
        let (command, mut waiters) = (command?, lock(&load.waiters));
        let place = self.place.get_or_insert_with(|| {
            load.blocked.fetch_add(1, Relaxed);
            Box::new(waiters.join(command, self.session.awaited_keys(), seat))
        });
        let standing = waiters.standing(place, load.connections.len());
        drop(waiters);
        self.session.review_blocked(self.ended || self.wire.has_hung_up(), &standing, now)
    }

    pub fn stop_waiting(&mut self, load: &ClientLoad) {
        let Some(place) = self.place.take() else { return };
        load.blocked.fetch_sub(1, Relaxed);
        let promoted = lock(&load.waiters).leave(*place);
        wake_waiters(promoted, load);
    }

    /// Keeps a count of the connections that are pipelining true for this one.
    pub fn update_count(&mut self, pipelining: &mut usize) {
        let is_pipelining = self.session.is_pipelining() || self.session.holds_refusals();
        let was = std::mem::replace(&mut self.is_pipelining, is_pipelining);
        *pipelining = *pipelining + usize::from(self.is_pipelining) - usize::from(was);
    }
}

fn wake_waiters(seats: Vec<(u16, usize)>, load: &ClientLoad) {
    seats.into_iter().for_each(|(worker, key)| load.notify(worker, Notice::Standing(key)));
}
