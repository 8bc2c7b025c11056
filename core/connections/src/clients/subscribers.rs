//! Gives published messages to a worker's subscribers, and closes any that cannot be given them all.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_model::{Instant, Threshold, coverage, pubsub::Topic, request::Ticket};
use tallyport_redis::{Response, limits::BUFFER_BYTES};

use super::Clients;
use crate::{
    Stream,
    inbox::lock,
    subscriptions::{ALWAYS, Delivery},
};

/// About how much is delivered in one turn.
const BYTES_PER_TURN: Threshold = Threshold::new(1 << 20, 200);
/// A subscriber is closed if it has left this much untaken.
const MAX_UNSENT_BYTES: usize = 16 << 20;

/// One that unsubscribes is closed if a message that has counted it is held for this much longer.
const MAX_LEAVING_TIME: Duration = Duration::from_millis(2500);
const MESSAGES_HELD: &str =
    "UNAVAILABLE some of this subscriber's messages are held up, so it is closed";
/// A node learns of a gap only later, so one that shows within this time closes a connection that has unsubscribed.
/// A backlog from before a gap is looked for as long.
const SUSPECT_TIME: Duration = Duration::from_secs(30);

/// What a worker has yet to give its subscribers, in order.
pub(super) enum Owed {
    Message(Delivery),
    /// The response to an unsubscription. A connection has at most one.
    Confirmation(Ticket),
}

impl<S: Stream> Clients<S> {
    pub(super) fn change_subscriptions(
        &mut self,
        ticket: Ticket,
        topics: &[Topic],
        is_adding: bool,
        now: Instant,
    ) {
        let key = self.key_of(ticket).expect("it has just asked");
        let connection = &mut self.connections[key];
        if !is_adding {
            self.suspects_until = now + SUSPECT_TIME;
            (connection.suspect_until, connection.is_unsubscribing) = (self.suspects_until, true);
            // On its way to another worker it could miss the notice.
            connection.stays_until = connection.stays_until.max(self.suspects_until);
            if self.load.unsubscribe(topics, (self.worker, key), ticket) {
                self.leavers.push_back((now + MAX_LEAVING_TIME, ticket));
            }
            self.take_notices(now);
            return self.deliver_messages();
        }
        let mut subscriptions = lock(&self.load.subscriptions);
        let added = subscriptions.add(topics, self.worker, key);
        if connection.session.subscriptions().next().is_none() {
            connection.subscribed_at = now;
            connection.first_message = subscriptions.numbered;
            connection.has_heard = false;
            if connection.suspect_until <= now {
                (connection.is_listener, connection.first_subscribed_at) = (false, now);
            }
        } else if connection.first_message < subscriptions.sealed_below()
            && topics.iter().any(|it| subscriptions.may_hold_for(it))
        {
            // A sealed message may be owed to it for an old subscription, or precede a hole in the new one.
            connection.first_message = subscriptions.sealed_below();
            connection.has_heard = true;
        }
        drop(subscriptions);
        self.respond(ticket, added.map_or_else(Response::Refused, |()| Response::Done));
    }

    /// Closes those that can no longer have both their messages and their response in time.
    pub(super) fn close_late_leavers(&mut self, now: Instant) {
        while let Some((_, ticket)) = self.leavers.pop_front_if(|(due, _)| *due <= now) {
            if let Some(key) = self.key_of(ticket) {
                self.close_subscriber(key);
                self.respond(ticket, Response::Refused(MESSAGES_HELD.into()));
            }
        }
    }

    pub(super) fn drop_subscriptions(&self, key: usize) {
        for topic in self.connections[key].session.subscriptions() {
            lock(&self.load.subscriptions).remove(topic, self.worker, key);
        }
    }

    pub(super) fn note_gap(&mut self, at: Instant, now: Instant) {
        if at != ALWAYS {
            self.distrusts_late_until = now + SUSPECT_TIME;
        }
        self.close_subscribers(at);
    }

    /// Closes those that were subscribers at this time. A later one is closed too if it is given any message that came
    /// before the gap showed, since that may have been on its way for as long.
    pub(super) fn close_subscribers(&mut self, at: Instant) {
        let sealed_below = lock(&self.load.subscriptions).sealed_below();
        let subscribers =
            self.connections.iter().filter(|(_, it)| it.session.subscriptions().next().is_some());
        for key in Vec::from_iter(subscribers.map(|(key, _)| key)) {
            let connection = &mut self.connections[key];
            if connection.subscribed_at <= at || connection.is_listener {
                coverage::reached("connections: a subscriber is closed after a gap");
                self.close_subscriber(key);
            } else if connection.first_message < sealed_below {
                (connection.first_message, connection.has_heard) = (sealed_below, true);
            }
        }
    }

    /// After a gap, one sender's backlog may have holes where another's messages were, so it closes its receivers.
    pub(super) fn queue_delivery(&mut self, mut delivery: Delivery, now: Instant) {
        // mutant: backlog_after_gap_closes
        if delivery.is_late && now < self.distrusts_late_until {
            let bytes = delivery.bytes();
            delivery.message = None;
            self.load.undelivered.fetch_sub(bytes - delivery.bytes(), Relaxed);
        }
        self.deliveries.push_back(Owed::Message(delivery));
    }

    /// Closes those that have lately unsubscribed, and have heard messages or still may, or came before a missed one.
    pub(super) fn close_recent_leavers(&mut self, missed_at: Option<Instant>, now: Instant) {
        if self.suspects_until <= now {
            return;
        }
        let suspects = self.connections.iter().filter(|(_, it)| {
            let may_have_missed = Some(it.first_subscribed_at) <= missed_at;
            // mutant: gap_closes_leavers
            now < it.suspect_until && (it.is_listener || it.is_unsubscribing || may_have_missed)
        });
        for key in Vec::from_iter(suspects.map(|(key, _)| key)) {
            coverage::reached("connections: a gap closes a connection that has unsubscribed");
            self.close_subscriber(key);
        }
    }

    /// It gets no further message. In RESP3 it may have any command under way, so it [lingers](super::linger).
    fn close_subscriber(&mut self, key: usize) {
        let session = &mut self.connections[key].session;
        self.load.subscribers_closed.fetch_add(u64::from(!session.is_dismissed()), Relaxed);
        session.kill();
        self.drop_subscriptions(key);
        self.schedule_flush(key);
    }

    pub(super) fn deliver_messages(&mut self) {
        while let Some(owed) = self.deliveries.pop_front() {
            let mut delivery = match owed {
                Owed::Message(delivery) => delivery,
                Owed::Confirmation(ticket) => {
                    if let Some(key) = self.key_of(ticket) {
                        self.connections[key].is_unsubscribing = false;
                    }
                    self.respond(ticket, Response::Done);
                    continue;
                }
            };
            for &key in delivery.receivers.clone().range(delivery.next_key..) {
                if self.delivered_in_turn >= BYTES_PER_TURN.get() {
                    delivery.next_key = key;
                    return self.deliveries.push_front(Owed::Message(delivery));
                }
                self.delivered_in_turn += delivery.bytes_each();
                self.deliver(&delivery, key);
            }
            self.load.undelivered.fetch_sub(delivery.bytes(), Relaxed);
        }
    }

    fn deliver(&mut self, delivery: &Delivery, key: usize) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let is_early = delivery.number < connection.first_message;
        if is_early && !connection.has_heard {
            return;
        }
        let Some(message) = delivery.message.as_ref().filter(|_| !is_early) else {
            coverage::reached("connections: a new subscriber cannot be given a held message");
            if connection.session.subscriptions().any(|it| *it == delivery.subscription) {
                self.close_subscriber(key);
            }
            return;
        };
        connection.has_heard = true;
        connection.is_listener = true;
        let unsent = connection.session.output().len().max(connection.session.stream_backlog());
        if !connection.session.deliver(&delivery.subscription, &delivery.channel, message) {
            return;
        }
        // Subscribers that do not read must not take the memory that other clients' commands need.
        let is_memory_short = || self.load.buffered.load(Relaxed) > self.load.max_buffered / 2;
        if unsent > MAX_UNSENT_BYTES
            || connection.wire.has_spooled_output()
            || unsent > BUFFER_BYTES && connection.is_backed_up && is_memory_short()
        {
            let needs_no_replies = connection.session.repeats_no_write();
            self.close_subscriber(key);
            // If it lingered, its unsent messages would keep that memory.
            if needs_no_replies {
                self.close(key);
                self.report_buffered();
            }
            return;
        }
        self.schedule_flush(key);
    }
}
