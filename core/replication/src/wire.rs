//! Checking what peers send, so that nothing reaches Raft that no correct peer could have sent.

use tallyport_model::{
    ReplicaId,
    disk::{Entry, Position},
    replication::{Body, Message},
};

use crate::{
    limits::wire::{MAX_INDEX, MAX_TERM},
    quorum,
};

/// Whether a correct peer could have sent this message.
#[inline]
pub(crate) fn is_well_formed(message: &Message) -> bool {
    let is_entry =
        |at: Position| (1..=message.term).contains(&at.term) && (1..MAX_INDEX).contains(&at.index);
    let has_term = match message.body {
        // A blank replica has no term yet.
        Body::RecoveryRequest { .. }
        | Body::RecoveryResponse { .. }
        | Body::Superseded
        | Body::Announce { .. }
        | Body::Announced { .. } => true,
        _ => message.term > 0,
    };
    let is_sensible = match &message.body {
        Body::Append { previous, entries, .. } => {
            let follow = |before: Position, &Entry { position, .. }: &Entry| {
                let follows = position.index == before.index + 1 && position.term >= before.term;
                (follows && is_entry(position)).then_some(position)
            };
            is_entry(*previous) && entries.iter().try_fold(*previous, follow).is_some()
        }
        Body::SnapshotOutdated { commit } => is_entry(*commit),
        Body::AppendRejected { index, hint } => hint.index <= *index,
        Body::SnapshotOffer { applied, log_start, .. } => {
            is_entry(applied.position)
                && is_entry(*log_start)
                && quorum::is_well_formed(&applied.membership)
        }
        _ => true,
    };
    has_term && is_sensible && message.term < MAX_TERM && message.from != ReplicaId(0)
}
