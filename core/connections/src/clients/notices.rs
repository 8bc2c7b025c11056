//! What a table does with the notices in its [inbox](crate::inbox).

use tallyport_model::{Instant, request::Ticket};
use tallyport_redis::{
    ClientAction, ClientsCall, ClientsFound, Response, limits::MAX_REQUEST_BYTES,
};

use super::{Clients, subscribers::Owed};
use crate::{Stream, inbox::Notice, tickets};

const TOO_MANY: &str = "ERR reply too large: the limit is 8 MiB, so list clients by TYPE or ID";

impl<S: Stream> Clients<S> {
    #[inline]
    pub(super) fn has_notices(&self) -> bool {
        self.load.inboxes[usize::from(self.worker)].is_flagged()
    }

    pub(super) fn take_notices(&mut self, now: Instant) {
        if !self.has_notices() {
            return;
        }
        for notice in self.load.inboxes[usize::from(self.worker)].take() {
            match notice {
                Notice::Standing(key) if self.connections.contains(key) => self.schedule_flush(key),
                Notice::Standing(_) => {}
                Notice::Deliver(delivery) => self.queue_delivery(delivery, now),
                Notice::Unsubscribed(ticket) => {
                    self.deliveries.push_back(Owed::Confirmation(ticket))
                }
                Notice::Gap(at) => self.note_gap(at, now),
                Notice::FirstMap(at) => self.close_subscribers(at),
                Notice::GapForLeavers(at) => self.close_recent_leavers(at, now),
                Notice::Survey(ticket, call, found) => self.survey(ticket, call, found, now),
            }
        }
    }

    pub(super) fn begin_survey(&self, ticket: Ticket, call: Box<ClientsCall>) {
        let survey = Notice::Survey(ticket, call, ClientsFound::default());
        self.load.begin_survey(self.next_worker(), survey);
    }

    fn next_worker(&self) -> u16 {
        (self.worker + 1) % self.load.connections.len() as u16
    }

    fn survey(
        &mut self,
        ticket: Ticket,
        call: Box<ClientsCall>,
        mut found: ClientsFound,
        now: Instant,
    ) {
        let asker = self.key_of(ticket);
        let chosen = self.connections.iter().filter(|(_, it)| it.session.passes(&call.filter));
        for key in Vec::from_iter(chosen.map(|(key, _)| key)) {
            let connection = &mut self.connections[key];
            match call.action {
                ClientAction::List if found.lines.len() > MAX_REQUEST_BYTES => break,
                ClientAction::List => found.lines += &connection.session.describe(now),
                ClientAction::Kill => {
                    found.count += 1;
                    let is_owed_reply = connection.session.kill() || asker == Some(key);
                    if is_owed_reply && !connection.is_backed_up {
                        self.schedule_flush(key)
                    } else {
                        self.close(key)
                    }
                }
                ClientAction::Unblock { with_error } => {
                    found.count += usize::from(connection.session.unblock(with_error));
                    self.schedule_flush(key);
                }
            }
        }
        if tickets::worker_of(ticket) != self.worker {
            return self.load.notify(self.next_worker(), Notice::Survey(ticket, call, found));
        }
        self.load.end_survey();
        if found.lines.len() > MAX_REQUEST_BYTES {
            self.respond(ticket, Response::Refused(TOO_MANY.into()));
        } else {
            self.respond(ticket, Response::Clients(found));
        }
    }
}
