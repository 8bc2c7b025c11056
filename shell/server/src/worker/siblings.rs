//! One worker's mail for the others of its node, which is handed over a few times in each turn.

use std::sync::Arc;

use tallyport_model::{
    Envelope, Message,
    codec::{self, Malformed},
};
use tallyport_node::Input;

use super::parcel::{MAX_ENVELOPE_BYTES, Onward, Packer};
use crate::{mail::Mail, mailbox::Mailbox, peers::Lane};

/// With this many messages unread by a sibling, expendable envelopes are dropped; with the second, any
/// envelope is. All other mail is bounded by its senders.
const BUSY_MAILBOX: usize = 1 << 16;
const FULL_MAILBOX: usize = 1 << 18;

pub struct Siblings(Vec<Sibling>);

struct Sibling {
    mailbox: Arc<Mailbox<Mail>>,
    mail: Vec<Mail>,
    /// The envelopes that follow all of that.
    packer: Packer,
}

impl Siblings {
    pub fn new(mailboxes: &[Arc<Mailbox<Mail>>]) -> Siblings {
        let sibling = |mailbox| Sibling { mailbox, mail: Vec::new(), packer: Packer::default() };
        Siblings(mailboxes.iter().cloned().map(sibling).collect())
    }

    pub fn send(&mut self, worker: u16, mail: Mail) {
        let sibling = &mut self.0[usize::from(worker)];
        sibling.seal();
        sibling.mail.push(mail);
    }

    /// Sends an envelope that is for this worker, or else for its link on `lane`.
    #[inline]
    pub fn send_envelope(&mut self, worker: u16, lane: Option<Lane>, envelope: Envelope) {
        if lane.is_none() {
            return self.send(worker, unpacked(lane, envelope));
        }
        // A link must know more of the others, such as which appends belong together.
        let is_plain = matches!(envelope.message, Message::Shard(_) | Message::Coordinator(_));
        let (peer, treatment) = (envelope.next_hop(), (&envelope.message).into());
        let onward = lane.map(|lane| Onward { peer, lane, treatment });
        if !(is_plain && self.packer(worker).pack(&envelope, onward)) {
            self.send(worker, unpacked(lane, envelope));
        }
    }

    /// Sends an envelope that has come from a peer.
    #[inline]
    pub fn pass_on(&mut self, worker: u16, encoded: &[u8]) -> Result<(), Malformed> {
        match encoded.len() {
            ..=MAX_ENVELOPE_BYTES => self.packer(worker).pack_encoded(encoded),
            _ => self.send(worker, unpacked(None, codec::decode(encoded)?)),
        }
        Ok(())
    }

    #[inline]
    fn packer(&mut self, worker: u16) -> &mut Packer {
        let sibling = &mut self.0[usize::from(worker)];
        if sibling.packer.is_full() {
            sibling.seal();
        }
        &mut sibling.packer
    }

    pub fn flush(&mut self) {
        for sibling in &mut self.0 {
            sibling.seal();
            let Sibling { mailbox, mail, .. } = sibling;
            if !mail.is_empty() {
                mailbox.send_counted(|waiting, unread| {
                    if unread >= BUSY_MAILBOX {
                        shed(mail, unread);
                    }
                    let added = mail.iter().map(Mail::count).sum();
                    waiting.append(mail);
                    added
                });
            }
        }
    }
}

impl Sibling {
    fn seal(&mut self) {
        if let Some(parcel) = self.packer.take() {
            self.mail.push(Mail::Parcel(parcel));
        }
    }
}

fn unpacked(lane: Option<Lane>, envelope: Envelope) -> Mail {
    match lane {
        Some(lane) => Mail::Outgoing(lane, envelope),
        None => Mail::Input(Input::Envelope(envelope)),
    }
}

/// Drops the envelopes that are not worth queueing behind so many unread messages.
#[cold]
fn shed(batch: &mut Vec<Mail>, unread: usize) {
    for mail in std::mem::take(batch) {
        match mail {
            Mail::Parcel(parcel) => batch.extend(parcel.iter().filter_map(|(onward, encoded)| {
                Some(unpacked(onward.map(|it| it.lane), codec::decode(encoded).ok()?))
            })),
            mail => batch.push(mail),
        }
    }
    batch.retain(|mail| match mail {
        Mail::Input(Input::Envelope(envelope)) | Mail::Outgoing(_, envelope) => {
            unread < FULL_MAILBOX && !envelope.message.is_expendable()
        }
        _ => true,
    });
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Address, Blob, Endpoint, NodeId, Slot, Timestamp, protocol::ToShard};

    use super::*;
    use crate::mailbox::MailboxReceiver;

    #[test]
    fn a_peers_envelopes_stay_in_order_whatever_their_sizes() {
        let mut receiver = MailboxReceiver::new().unwrap();
        let mut siblings = Siblings::new(&[receiver.mailbox()]);
        let address = Address { node: NodeId(1), endpoint: Endpoint::Agent };
        for number in 0..60 {
            let (attempt, id) = (Default::default(), Blob::new(&vec![1; 1 << (number % 17)]));
            let message = Message::Shard(ToShard::CheckReceipt { attempt, asker: Slot(0), id });
            let envelope = Envelope::new(address, address, Timestamp(number), message);
            siblings.pass_on(0, &codec::encode(&envelope)).unwrap();
        }
        siblings.flush();
        let mut mail = Vec::new();
        receiver.collect(&mut mail);
        shed(&mut mail, 0);
        let number = |mail: &Mail| match mail.input() {
            Some(Input::Envelope(envelope)) => envelope.clock.0,
            _ => unreachable!(),
        };
        assert!(mail.iter().map(number).eq(0..60));
    }

    #[test]
    fn a_mailbox_that_is_not_read_is_bounded_by_its_envelopes_and_not_its_parcels() {
        const BATCH: usize = 1024;
        let mut receiver = MailboxReceiver::new().unwrap();
        let mut siblings = Siblings::new(&[receiver.mailbox()]);
        let address = Address { node: NodeId(1), endpoint: Endpoint::Agent };
        let expendable = ToShard::LeaderAckRequest { request_id: Default::default() };
        for (message, most) in [(ToShard::LeaderPing, FULL_MAILBOX), (expendable, BUSY_MAILBOX)] {
            let envelope = Envelope::new(address, address, Timestamp(0), Message::Shard(message));
            for _ in 0..FULL_MAILBOX / BATCH + 9 {
                (0..BATCH)
                    .for_each(|_| siblings.send_envelope(0, Some(Lane::PING), envelope.clone()));
                siblings.flush();
            }
            let mut mail = Vec::new();
            receiver.collect(&mut mail);
            let count =
                |mail: &Mail| if let Mail::Parcel(it) = mail { it.iter().count() } else { 1 };
            assert_eq!(mail.iter().map(count).sum::<usize>(), most);
        }
    }
}
