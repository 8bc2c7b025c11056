//! Fencing off the copies of a replica that it has left behind.
//!
//! A disk that is moved or cloned leaves an original, which may still run, or may start again with
//! evidence that it is untouched. So a replica that starts without evidence claims a higher
//! incarnation number from its witnesses, and they record it before they answer. Every message
//! carries its sender's number, and one with an older number is refused. Any majority that counts
//! the original includes one of those witnesses.
//!
//! A trusted disk takes its number without them. So a replica that starts, or meets a new number in
//! use, announces the numbers to each other member until that one has recorded them.
//!
//! A member that joins later learns the numbers with its snapshot, and with each change of
//! membership, so it knows them before its vote counts.

use std::collections::BTreeMap;

use tallyport_model::{
    ReplicaId,
    disk::EntryKind,
    probe,
    replication::{Body, KnownIncarnations, Message},
};

use crate::{Group, membership};

/// With this many numbers known, those of replicas that are no longer members are forgotten.
const MAX_KNOWN: usize = 32;

#[derive(Default)]
pub(crate) struct Incarnations {
    /// The number under which this replica speaks.
    pub own: u64,
    /// The highest number heard of for each replica, this one included. Zero is left out.
    pub highest: KnownIncarnations,
    /// The request to which each replica's highest number was granted. A restart forgets these, and
    /// a request that is repeated is then refused, and replaced by a higher one.
    granted_to: BTreeMap<ReplicaId, u64>,
    /// The nonce of the latest announcement, and the members that have yet to confirm it.
    announcement: u64,
    uninformed: Vec<ReplicaId>,
}

impl Incarnations {
    pub fn new(own: u64, highest: KnownIncarnations) -> Incarnations {
        Incarnations { own, highest, ..Incarnations::default() }
    }

    pub fn note_announced(&mut self, from: ReplicaId, nonce: u64) {
        if nonce == self.announcement {
            self.uninformed.retain(|&member| member != from);
        }
    }

    pub fn known(&self, replica: ReplicaId) -> u64 {
        self.highest.0.get(&replica).copied().unwrap_or(0)
    }

    /// A number for this replica, `own`, above any that it has heard of.
    pub fn next(&self, own: ReplicaId) -> u64 {
        self.known(own).max(self.own).saturating_add(1)
    }

    /// The numbers that go with a message. Ordinary traffic carries none.
    pub fn to_send_with(&self, body: &Body) -> Option<Box<KnownIncarnations>> {
        let is_needed = match body {
            _ if self.highest.0.is_empty() => false,
            Body::Append { entries, .. } => {
                entries.iter().any(|entry| entry.kind == EntryKind::Membership)
            }
            Body::Offer { .. }
            | Body::RecoveryResponse { .. }
            | Body::Superseded
            | Body::Announce { .. } => true,
            _ => false,
        };
        is_needed.then(|| Box::new(self.highest.clone()))
    }
}

impl Group {
    pub(crate) fn begin_announcing_incarnations(&mut self) {
        let incarnations = &mut self.incarnations;
        if incarnations.own > 0 || !incarnations.highest.0.is_empty() {
            incarnations.announcement = self.rng.u64(..);
            incarnations.uninformed = membership::others(&self.membership, self.replica).collect();
        }
    }

    pub(crate) fn announce_incarnations(&mut self) {
        if self.incarnations.uninformed.is_empty() || self.is_silent() {
            return;
        }
        let Incarnations { announcement, uninformed, .. } = &mut self.incarnations;
        uninformed
            .retain(|&id| membership::others(&self.membership, self.replica).any(|it| it == id));
        let nonce = *announcement;
        for member in uninformed.clone() {
            self.send(member, Body::Announce { nonce });
        }
    }

    /// Learns the numbers in a message, and returns whether the rest of it may be heeded.
    pub(crate) fn check_incarnations(&mut self, message: &Message) -> bool {
        if let Some(known) = &message.known {
            known.0.iter().for_each(|(&replica, &number)| self.raise_incarnation(replica, number));
            if self.incarnations.known(self.replica) > self.incarnations.own {
                self.verify_again();
            }
        }
        // Replicas that have yet to claim a number must be able to ask each other.
        let is_recovery = matches!(
            message.body,
            Body::RecoveryRequest { .. } | Body::RecoveryResponse { .. } | Body::Superseded
        );
        if !is_recovery && message.incarnation < self.incarnations.known(message.from) {
            probe::reached("replication: an earlier incarnation is refused");
            self.send(message.from, Body::Superseded);
            return false;
        }
        if message.incarnation > self.incarnations.known(message.from) {
            self.raise_incarnation(message.from, message.incarnation);
            self.begin_announcing_incarnations();
        }
        true
    }

    /// Each number is granted to one request only, so two copies cannot both have it.
    pub(crate) fn grant_incarnation(&mut self, asker: ReplicaId, claim: u64, nonce: u64) -> bool {
        if claim > self.incarnations.known(asker) {
            self.raise_incarnation(asker, claim);
            if self.incarnations.known(asker) == claim {
                self.incarnations.granted_to.insert(asker, nonce);
            }
        }
        self.incarnations.granted_to.get(&asker) == Some(&nonce)
    }

    fn raise_incarnation(&mut self, replica: ReplicaId, number: u64) {
        if number == 0 || number <= self.incarnations.known(replica) {
            return;
        }
        let Incarnations { highest, granted_to, .. } = &mut self.incarnations;
        if highest.0.len() >= MAX_KNOWN {
            let others: Vec<_> = membership::others(&self.membership, self.replica).collect();
            highest.0.retain(|id, _| *id == self.replica || others.contains(id));
            granted_to.retain(|id, _| highest.0.contains_key(id));
        }
        highest.0.insert(replica, number);
        granted_to.remove(&replica);
        self.writer.is_record_stale = true;
        // Our word for a leader confirms its reads, and must not go to one that has been superseded.
        if replica != self.replica && self.leader() == Some(replica) {
            self.step_down();
        }
    }
}
