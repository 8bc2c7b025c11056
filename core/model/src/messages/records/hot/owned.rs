//! Between the views and the owned messages, which tests, observers and slow paths use.

use super::*;
use crate::{
    Blob,
    protocol::{self, Commit, ReadResult, Relay, ToCoordinator, ToShard, WriteResult},
    read_batch::BatchResult,
    request::{IdempotencyKey, Outcome, Receipt},
    step::Outputs,
};

impl ToShard {
    /// Gives `read` the message's view, if it is of a flat kind.
    pub fn with_view<R>(&self, read: impl FnOnce(ToShardRef) -> R) -> Option<R> {
        let view = match *self {
            ToShard::Prepare {
                txn_meta,
                participant,
                ref steps,
                ref id,
                ref far_id,
                ref tied,
                time_left,
            } => {
                let (id, far_id) = (id.as_deref(), far_id.as_deref());
                let (tied, steps) = (tied.as_ref().map(Names::of), steps.view());
                ToShardRef::Prepare(Prepare {
                    txn_meta,
                    participant,
                    time_left,
                    id,
                    far_id,
                    tied,
                    steps,
                })
            }
            ToShard::Decide(ref it) => ToShardRef::Decide(Decide {
                txn_meta: it.txn_meta,
                above: it.above,
                time_left: it.time_left,
                receipt_at: it.receipt_at,
                lifetimes: it.lifetimes,
                idempotency_key: it.idempotency_key.as_ref().map(IdempotencyKey::as_ref),
                participants: List::of(&it.participants),
                outputs: it.outputs.view(),
                steps: it.steps.view(),
            }),
            ToShard::Resolve { attempt, anchor, participant, ref commit }
                if commit.late.is_none() =>
            {
                let receipt = match commit.receipt.as_deref() {
                    Some(&Receipt {
                        fingerprint,
                        outcome: Outcome::Committed { ref outputs, ref memo },
                    }) => Some(ReceiptRef { fingerprint, memo, outputs: outputs.view() }),
                    Some(_) => return None,
                    None => None,
                };
                let (at, relay) = (commit.at, commit.relay.as_deref().map(Relay::as_ref));
                ToShardRef::Resolve(Resolve { attempt, anchor, participant, at, receipt, relay })
            }
            ToShard::Resolved { attempt, participant } => {
                ToShardRef::Resolved(Resolved { attempt, participant })
            }
            ToShard::Read { request_id, at, pass, large, confirmation, ref steps, time_left } => {
                let steps = steps.view();
                ToShardRef::Read(Read {
                    request_id,
                    at,
                    pass,
                    large,
                    confirmation,
                    time_left,
                    steps,
                })
            }
            ToShard::ReadBatch { request_id, confirmation, ref members, ref steps } => {
                let (members, steps) = (List::of(members), steps.view());
                ToShardRef::ReadBatch(ReadBatch { request_id, confirmation, members, steps })
            }
            ToShard::LeaderAckRequest { request_id, ref shards } => {
                ToShardRef::AckRequest(AckRequest { request_id, shards: List::of(shards) })
            }
            _ => return None,
        };
        Some(read(view))
    }
}

impl ToShardRef<'_> {
    /// The same message, with copies of all that it borrows.
    pub fn to_owned(self) -> ToShard {
        match self {
            ToShardRef::Prepare(it) => ToShard::Prepare {
                txn_meta: it.txn_meta,
                participant: it.participant,
                steps: it.steps.to_steps(),
                id: it.id.map(Blob::new),
                far_id: it.far_id.map(Blob::new),
                tied: it.tied.map(|names| names.to_set()),
                time_left: it.time_left,
            },
            ToShardRef::Decide(it) => ToShard::Decide(Box::new(protocol::Decide {
                txn_meta: it.txn_meta,
                steps: it.steps.to_steps(),
                outputs: it.outputs.to_outputs(),
                idempotency_key: it.idempotency_key.map(KeyRef::to_owned),
                receipt_at: it.receipt_at,
                participants: it.participants.to_vec(),
                above: it.above,
                lifetimes: it.lifetimes,
                time_left: it.time_left,
            })),
            ToShardRef::Resolve(it) => {
                let Resolve { attempt, anchor, participant, .. } = it;
                ToShard::Resolve { attempt, anchor, participant, commit: it.to_commit() }
            }
            ToShardRef::Resolved(Resolved { attempt, participant }) => {
                ToShard::Resolved { attempt, participant }
            }
            ToShardRef::Read(Read {
                request_id,
                at,
                pass,
                large,
                confirmation,
                time_left,
                steps,
            }) => {
                let steps = steps.to_steps();
                ToShard::Read { request_id, at, pass, large, confirmation, steps, time_left }
            }
            ToShardRef::ReadBatch(ReadBatch { request_id, confirmation, members, steps }) => {
                let (members, steps) = (members.to_vec(), steps.to_steps());
                ToShard::ReadBatch { request_id, confirmation, members, steps }
            }
            ToShardRef::AckRequest(AckRequest { request_id, shards }) => {
                ToShard::LeaderAckRequest { request_id, shards: shards.to_vec() }
            }
        }
    }
}

impl ToCoordinator {
    /// Gives `read` the message's view, if it is of a flat kind.
    pub fn with_view<R>(&self, read: impl FnOnce(ToCoordinatorRef) -> R) -> Option<R> {
        let view = match *self {
            ToCoordinator::Prepared { attempt, result: Ok(ref done), edited_bytes, lifetimes } => {
                let (at, outputs) = (done.at, done.outputs.view());
                ToCoordinatorRef::Prepared(Prepared {
                    at,
                    attempt,
                    edited_bytes,
                    lifetimes,
                    outputs,
                })
            }
            ToCoordinator::Decided { attempt, result: Ok(ref done) } => {
                ToCoordinatorRef::Decided(Decided {
                    attempt,
                    at: done.at,
                    outputs: done.outputs.view(),
                })
            }
            ToCoordinator::Read { request_id, result: Ok(ref read) } => {
                let ReadResult { at, newest, lifetimes, required_ack, .. } = *read;
                let outputs = read.outputs.as_ref().map(Outputs::view);
                ToCoordinatorRef::ReadDone(ReadDone {
                    request_id,
                    at,
                    newest,
                    lifetimes,
                    required_ack,
                    outputs,
                })
            }
            ToCoordinator::ReadBatch { request_id, ref result } => {
                let BatchResult { expired, required_ack, .. } = *result;
                let (members, outputs) = (List::of(&result.members), result.outputs.view());
                let terms = BatchTerms { request_id, expired, required_ack, members };
                ToCoordinatorRef::BatchDone(BatchDone { outputs, terms })
            }
            ToCoordinator::LeaderAck { request_id, ref acks } => {
                ToCoordinatorRef::Ack(Ack { request_id, acks: List::of(acks) })
            }
            ToCoordinator::ReceiptLogged { attempt } => {
                ToCoordinatorRef::ReceiptLogged(ReceiptLogged { attempt })
            }
            _ => return None,
        };
        Some(read(view))
    }
}

impl ToCoordinatorRef<'_> {
    /// The same message, with copies of all that it borrows.
    pub fn to_owned(self) -> ToCoordinator {
        match self {
            ToCoordinatorRef::Prepared(Prepared {
                at,
                attempt,
                edited_bytes,
                lifetimes,
                outputs,
            }) => {
                let result = Ok(WriteResult { at, outputs: outputs.to_outputs() });
                ToCoordinator::Prepared { attempt, result, edited_bytes, lifetimes }
            }
            ToCoordinatorRef::Decided(Decided { attempt, at, outputs }) => {
                let result = Ok(WriteResult { at, outputs: outputs.to_outputs() });
                ToCoordinator::Decided { attempt, result }
            }
            ToCoordinatorRef::ReadDone(it) => {
                let ReadDone { request_id, at, newest, lifetimes, required_ack, .. } = it;
                let outputs = it.outputs.map(|outputs| outputs.to_outputs());
                let result = Ok(ReadResult { at, newest, outputs, lifetimes, required_ack });
                ToCoordinator::Read { request_id, result }
            }
            ToCoordinatorRef::BatchDone(it) => {
                let BatchTerms { request_id, expired, required_ack, members } = it.terms;
                let (members, outputs) = (members.to_vec(), it.outputs.to_outputs());
                let result = BatchResult { members, outputs, expired, required_ack };
                ToCoordinator::ReadBatch { request_id, result }
            }
            ToCoordinatorRef::Ack(Ack { request_id, acks }) => {
                ToCoordinator::LeaderAck { request_id, acks: acks.to_vec() }
            }
            ToCoordinatorRef::ReceiptLogged(ReceiptLogged { attempt }) => {
                ToCoordinator::ReceiptLogged { attempt }
            }
        }
    }
}

impl Resolve<'_> {
    /// A copy of its commit.
    pub fn to_commit(&self) -> Commit {
        Commit {
            at: self.at,
            receipt: self.receipt.map(|it| Box::new(it.to_owned())),
            relay: self.relay.map(|it| Box::new(it.to_owned())),
            late: None,
        }
    }
}

impl IdempotencyKey {
    /// Its view.
    #[inline]
    pub fn as_ref(&self) -> KeyRef<'_> {
        KeyRef { id: &self.id, fingerprint: self.fingerprint, memo: &self.memo }
    }
}

impl KeyRef<'_> {
    /// A copy of it.
    pub fn to_owned(self) -> IdempotencyKey {
        let (id, memo) = (Blob::new(self.id), Blob::new(self.memo));
        IdempotencyKey { id, fingerprint: self.fingerprint, memo }
    }
}

impl ReceiptRef<'_> {
    /// A copy of it.
    pub fn to_owned(self) -> Receipt {
        let (outputs, memo) = (self.outputs.to_outputs(), Blob::new(self.memo));
        Receipt { fingerprint: self.fingerprint, outcome: Outcome::Committed { outputs, memo } }
    }
}

impl Relay {
    /// Its view.
    #[inline]
    pub fn as_ref(&self) -> RelayRef<'_> {
        RelayRef { keeper: self.keeper, participants: List::of(&self.participants) }
    }
}

impl RelayRef<'_> {
    /// A copy of it.
    pub fn to_owned(self) -> Relay {
        Relay { keeper: self.keeper, participants: self.participants.to_vec() }
    }
}
