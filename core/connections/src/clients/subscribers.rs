//! Gives published messages to a worker's subscribers, and closes any that cannot be given them all.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_model::{Instant, Threshold, coverage, pubsub::Topic, request::Ticket};
use tallyport_redis::{Response, limits::BUFFER_BYTES};

use super::Clients;
use crate::{Stream, inbox::lock, subscriptions::Delivery};

/// About how much is delivered in one turn.
const BYTES_PER_TURN: Threshold = Threshold::new(1 << 20, 200);
/// A subscriber is closed if it has left this much untaken.
const MAX_UNSENT_BYTES: usize = 16 << 20;

/// One that unsubscribes is closed if a message that has counted it is held for this much longer.
const MAX_LEAVING_TIME: Duration = Duration::from_millis(2500);
const MESSAGES_HELD: &str =
    "UNAVAILABLE some of this subscriber's messages are held up, so it is closed";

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
        if !is_adding {
            if self.load.unsubscribe(topics, (self.worker, key), ticket) {
                self.leavers.push_back((now + MAX_LEAVING_TIME, ticket));
            }
            self.take_notices(now);
            return self.deliver_messages();
        }
        let mut subscriptions = lock(&self.load.subscriptions);
        let added = subscriptions.add(topics, self.worker, key);
        if self.connections[key].session.subscriptions().next().is_none() {
            self.connections[key].subscribed_at = now;
            self.connections[key].first_message = subscriptions.numbered;
            self.connections[key].has_heard = false;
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

    /// Closes those that were subscribers at this time.
    pub(super) fn close_subscribers(&mut self, at: Instant) {
        let subscribers =
            self.connections.iter().filter(|(_, it)| it.session.subscriptions().next().is_some());
        for key in
            Vec::from_iter(subscribers.filter(|(_, it)| it.subscribed_at <= at).map(|(key, _)| key))
        {
            coverage::reached("connections: a subscriber is closed after a gap");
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
