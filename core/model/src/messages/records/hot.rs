//! The views of the flat messages. The same struct is written and read.
//!
//! Each stands for a variant of [`ToShard`] or [`ToCoordinator`], which says what its fields mean.
//! Only a success is flat, so a refusal stays an owned message.

mod owned;

use super::{
    Encode, List, Names,
    field::{Field, fields},
    head, kind,
    room::append_field,
};
#[cfg(doc)]
use crate::protocol::{ToCoordinator, ToShard};
use crate::{
    Endpoint, GroupId, Slot, TimeLeft, Timestamp,
    protocol::{Attempt, Confirmation, LeaderAck, ReadPass, RequestId, ShardAck, TxnMeta},
    read_batch::Member,
    step::{Lifetimes, OutputsRef, StepsRef, UnixMillis},
    transport::Handling,
};

/// Defines a struct whose fields travel in the order in which they are listed.
macro_rules! flat {
    ($(#[$doc:meta])* $name:ident $(<$life:lifetime>)? { $($field:ident: $type:ty),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy)]
        #[expect(missing_docs, reason = "the owned form says what each field means")]
        pub struct $name $(<$life>)? {
            $(pub $field: $type),*
        }
        fields!($name $(<$life>)? { $($field),* });
    };
}

/// Defines an enum of views, and gives each its kind and what it asks of the transport.
macro_rules! views {
    ($(#[$doc:meta])* $enum:ident from $first:path {
        $($number:literal => $name:ident $(<$life:lifetime>)?: $handling:expr,)*
    }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy)]
        #[expect(missing_docs, reason = "each variant is named after its view")]
        pub enum $enum<'a> {
            $($name($name $(<$life>)?),)*
        }

        $(impl $(<$life>)? $name $(<$life>)? {
            /// See [`Record::kind`](super::Record::kind).
            pub const KIND: u8 = $first + $number;
        }

        impl $(<$life>)? Encode for $name $(<$life>)? {
            #[inline]
            fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
                let handling: fn(&Self) -> Handling = $handling;
                let handling = handling(self);
                append_field(out, |size| head(size, [from, to], handling, Self::KIND), self);
                handling
            }
        })*

        impl<'a> $enum<'a> {
            /// Leaves `view` as it is unless the record is sound.
            pub(super) fn read_into(kind: u8, mut body: &'a [u8], view: &mut Option<$enum<'a>>) {
                match kind {
                    $($name::KIND => {
                        if let Some(fields) = Field::take(&mut body) && body.is_empty() {
                            *view = Some($enum::$name(fields));
                        }
                    })*
                    _ => {}
                }
            }
        }

        impl Encode for $enum<'_> {
            fn write(&self, from: Endpoint, to: Endpoint, out: &mut Vec<u8>) -> Handling {
                match self {
                    $($enum::$name(view) => view.write(from, to, out),)*
                }
            }
        }
    };
}

views! {
    /// A flat message for a shard's leader.
    ToShardRef from kind::TO_SHARD {
        1 => Prepare<'a>: |_| Handling::NEW_WORK,
        2 => Decide<'a>: |it| match it.participants.is_empty() {
            true => Handling::NEW_WORK,
            false => Handling::QUESTION,
        },
        3 => Resolve<'a>: |_| Handling::QUESTION,
        4 => Resolved: |_| Handling::NOTICE.difference(Handling::URGENT),
        5 => Read<'a>: |_| Handling::NEW_WORK,
        6 => ReadBatch<'a>: |_| Handling::NEW_WORK,
        7 => AckRequest<'a>: |_| Handling::NEW_WORK,
    }
}

views! {
    /// A flat message for a coordinator.
    ToCoordinatorRef from kind::TO_COORDINATOR {
        1 => Prepared<'a>: |_| Handling::NOTICE,
        2 => Decided<'a>: |_| Handling::NOTICE,
        3 => ReadDone<'a>: |_| Handling::VALUES,
        4 => BatchDone<'a>: |_| Handling::VALUES,
        5 => Ack<'a>: |_| Handling::NOTICE,
        6 => ReceiptLogged: |_| Handling::NOTICE,
    }
}

flat! {
    /// A [`ToShard::Prepare`].
    Prepare<'a> {
        txn_meta: TxnMeta,
        participant: Slot,
        time_left: TimeLeft,
        id: Option<&'a [u8]>,
        far_id: Option<&'a [u8]>,
        tied: Option<Names<'a>>,
        steps: StepsRef<'a>,
    }
}

flat! {
    /// A [`ToShard::Decide`]. Its outputs have a gap for each answered step of the anchor's.
    Decide<'a> {
        txn_meta: TxnMeta,
        above: Timestamp,
        time_left: TimeLeft,
        receipt_at: Option<Slot>,
        lifetimes: Lifetimes,
        idempotency_key: Option<KeyRef<'a>>,
        participants: List<'a, Slot>,
        outputs: OutputsRef<'a>,
        steps: StepsRef<'a>,
    }
}

flat! {
    /// A [`ToShard::Resolve`], with the fields of its commit.
    Resolve<'a> {
        attempt: Attempt,
        anchor: Slot,
        participant: Slot,
        at: Timestamp,
        receipt: Option<ReceiptRef<'a>>,
        relay: Option<RelayRef<'a>>,
    }
}

flat! {
    /// A [`ToShard::Resolved`]. No request waits for it, so it is worth no packet of its own.
    Resolved { attempt: Attempt, participant: Slot }
}

flat! {
    /// A [`ToShard::Read`].
    Read<'a> {
        request_id: RequestId,
        at: Timestamp,
        pass: ReadPass,
        large: bool,
        confirmation: Confirmation,
        time_left: TimeLeft,
        steps: StepsRef<'a>,
    }
}

flat! {
    /// A [`ToShard::ReadBatch`].
    ReadBatch<'a> {
        request_id: RequestId,
        confirmation: Confirmation,
        members: List<'a, Member>,
        steps: StepsRef<'a>,
    }
}

flat! {
    /// A [`ToShard::LeaderAckRequest`].
    AckRequest<'a> { request_id: RequestId, shards: List<'a, GroupId> }
}

flat! {
    /// A successful [`ToCoordinator::Prepared`]. Its clock comes first, where it can be
    /// [raised](super::Outgoing::raise_prepared_clocks).
    Prepared<'a> {
        at: Timestamp,
        attempt: Attempt,
        edited_bytes: u32,
        lifetimes: Lifetimes,
        outputs: OutputsRef<'a>,
    }
}

flat! {
    /// A successful [`ToCoordinator::Decided`].
    Decided<'a> { attempt: Attempt, at: Timestamp, outputs: OutputsRef<'a> }
}

flat! {
    /// A successful [`ToCoordinator::Read`].
    ReadDone<'a> {
        request_id: RequestId,
        at: Timestamp,
        newest: Timestamp,
        lifetimes: Lifetimes,
        required_ack: Option<LeaderAck>,
        outputs: Option<OutputsRef<'a>>,
    }
}

flat! {
    /// A [`ToCoordinator::ReadBatch`]. Its outputs come first, so that a leader can
    /// [write them in place](super::OpenBatch).
    BatchDone<'a> { outputs: OutputsRef<'a>, terms: BatchTerms<'a> }
}

flat! {
    /// All of a [`BatchDone`] but its outputs.
    BatchTerms<'a> {
        request_id: RequestId,
        expired: Option<UnixMillis>,
        required_ack: Option<LeaderAck>,
        members: List<'a, Member>,
    }
}

flat! {
    /// A [`ToCoordinator::LeaderAck`].
    Ack<'a> { request_id: RequestId, acks: List<'a, ShardAck> }
}

flat! {
    /// A [`ToCoordinator::ReceiptLogged`].
    ReceiptLogged { attempt: Attempt }
}

flat! {
    /// An [`IdempotencyKey`](crate::request::IdempotencyKey).
    KeyRef<'a> { id: &'a [u8], fingerprint: u64, memo: &'a [u8] }
}

flat! {
    /// The [`Receipt`](crate::request::Receipt) of a transaction that has committed.
    ReceiptRef<'a> { fingerprint: u64, memo: &'a [u8], outputs: OutputsRef<'a> }
}

flat! {
    /// A [`Relay`](crate::protocol::Relay).
    RelayRef<'a> { keeper: Slot, participants: List<'a, Slot> }
}

impl ToShardRef<'_> {
    /// See [`ToShard::latest_timestamp`].
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match self {
            ToShardRef::Prepare(it) => it.txn_meta.attempt.start_ts,
            ToShardRef::Decide(it) => it.txn_meta.attempt.start_ts.max(it.above),
            ToShardRef::Resolve(it) => it.attempt.start_ts.max(it.at),
            ToShardRef::Resolved(it) => it.attempt.start_ts,
            ToShardRef::Read(it) => it.request_id.issued_at.max(it.at),
            ToShardRef::ReadBatch(it) => it.request_id.issued_at,
            ToShardRef::AckRequest(it) => it.request_id.issued_at,
        }
    }

    /// If it is a read, how it is to be shown that the leader still leads.
    #[inline]
    pub fn confirmation_mut(&mut self) -> Option<&mut Confirmation> {
        match self {
            ToShardRef::Read(it) => Some(&mut it.confirmation),
            ToShardRef::ReadBatch(it) => Some(&mut it.confirmation),
            _ => None,
        }
    }
}

impl ToCoordinatorRef<'_> {
    /// See [`ToCoordinator::latest_timestamp`].
    #[inline]
    pub fn latest_timestamp(&self) -> Timestamp {
        match self {
            ToCoordinatorRef::Prepared(it) => it.at,
            ToCoordinatorRef::Decided(it) => it.at,
            ToCoordinatorRef::ReadDone(it) => it.at.max(it.newest),
            _ => Timestamp(0),
        }
    }
}
