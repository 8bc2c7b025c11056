//! Frozen forms of the parts of messages that are also stored, so that the messages can change and
//! the rows stay as they are.
//!
//! The compiler ties each form to its type. Give a new field of that type a default here, and put a new
//! variant last. A type of which every field must be stored, such as an attempt's name, a receipt or
//! the shard map, is its own stored form, and its golden bytes hold it still.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Address, Blob, Endpoint, GroupId, NodeId, Slot, Timestamp,
    protocol::{Attempt, Commit, Refusal, Relay, WriteResult},
    request::Outcome,
    request::Receipt,
    step::{LateWrites, Output, OutputRef},
    step::{Outputs, StepError, Stop},
};

/// An [`Address`] in a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredAddress {
    node: NodeId,
    #[serde(with = "StoredEndpoint")]
    endpoint: Endpoint,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Endpoint")]
enum StoredEndpoint {
    Group(GroupId),
    Coordinator(u16),
    Agent,
}

impl From<Address> for StoredAddress {
    #[inline]
    fn from(Address { node, endpoint }: Address) -> StoredAddress {
        StoredAddress { node, endpoint }
    }
}

impl From<StoredAddress> for Address {
    fn from(StoredAddress { node, endpoint }: StoredAddress) -> Address {
        Address { node, endpoint }
    }
}

/// How an attempt ended.
pub type Decision = Result<WriteResult, Refusal>;

/// A [`Decision`] in a transaction record, for `#[serde(with = "...")]`. It copies nothing.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Decision")]
pub enum StoredDecision {
    /// It committed.
    Ok(#[serde(with = "StoredWriteResult")] WriteResult),
    /// It never will.
    Err(#[serde(with = "StoredRefusal")] Refusal),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "WriteResult")]
struct StoredWriteResult {
    at: Timestamp,
    outputs: Outputs,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Refusal")]
enum StoredRefusal {
    Failed(StepError),
    Settled(Box<Receipt>),
    Wounded,
    Busy,
    Blocked,
    TooOld,
    DiskFull,
    Large { bytes: u32 },
    Expired,
    Stopped(Box<Stop>),
    Needs(Vec<Blob>),
}

/// A [`Commit`] in a row or in the shard map. Those are rare, so it is a copy.
#[derive(Serialize, Deserialize)]
pub struct StoredCommit {
    at: Timestamp,
    /// Any late writes stand before its outputs, as they do in a transaction record. A commit that has only
    /// those has a gap in place of the outputs, which no true receipt has.
    receipt: Option<Box<Receipt>>,
    relay: Option<StoredRelay>,
}

#[derive(Serialize, Deserialize)]
struct StoredRelay {
    keeper: Slot,
    participants: Vec<Slot>,
}

impl From<&Commit> for StoredCommit {
    fn from(commit: &Commit) -> StoredCommit {
        let Commit { at, mut receipt, relay, late } = commit.clone();
        // mutant: stored_commit_has_late_writes
        if let Some(late) = late {
            let outcome =
                Outcome::Committed { outputs: [Output::Gap].into(), memo: Blob::default() };
            let receipt = receipt.get_or_insert(Box::new(Receipt { fingerprint: 0, outcome }));
            if let Outcome::Committed { outputs, .. } = &mut receipt.outcome {
                *outputs = late.before(outputs.view());
            }
        }
        let relay =
            relay.map(|it| StoredRelay { keeper: it.keeper, participants: it.participants });
        StoredCommit { at, receipt, relay }
    }
}

impl From<StoredCommit> for Commit {
    fn from(StoredCommit { at, mut receipt, relay }: StoredCommit) -> Commit {
        let mut late = None;
        if let Some(Outcome::Committed { outputs, .. }) = receipt.as_mut().map(|it| &mut it.outcome)
            && let (found @ Some(_), rest) = LateWrites::split_from(outputs.view())
        {
            (late, *outputs) = (found, rest.to_outputs());
            if outputs.first() == Some(OutputRef::Gap) {
                receipt = None;
            }
        }
        let relay = relay.map(|it| Relay { keeper: it.keeper, participants: it.participants });
        Commit { at, receipt, relay: relay.map(Box::new), late }
    }
}

/// The commits that a rebuild replays, for `#[serde(with = "...")]`.
pub(crate) mod commits {
    use super::*;

    type Commits = Vec<(Attempt, Commit)>;

    pub fn serialize<S: Serializer>(all: &Commits, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(all.iter().map(|(attempt, it)| (attempt, StoredCommit::from(it))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Commits, D::Error> {
        let stored = Vec::<(Attempt, StoredCommit)>::deserialize(deserializer)?;
        Ok(stored.into_iter().map(|(attempt, it)| (attempt, it.into())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::step::{Op, Step, Steps};

    #[test]
    fn a_stored_commit_keeps_its_late_writes_with_or_without_a_receipt() {
        let op = Op::Add { field: None, amount: 7 };
        let steps = Steps::from([Step { key: "a".into(), op, position: 1, answered: false }]);
        let receipt = |outputs: &[Output]| {
            let outcome = Outcome::Committed { outputs: outputs.to_vec().into(), memo: "m".into() };
            Some(Box::new(Receipt { fingerprint: 9, outcome }))
        };
        for receipt in [None, receipt(&[]), receipt(&[Output::Integer(3)])] {
            for late in [None, Some(Steps::new()), Some(steps.clone())] {
                let late = late.map(|it| Box::new(LateWrites::new(it.view())));
                let commit =
                    Commit { at: Timestamp(5), receipt: receipt.clone(), relay: None, late };
                let row = crate::codec::encode(&StoredCommit::from(&commit));
                assert_eq!(
                    Commit::from(crate::codec::decode::<StoredCommit>(&row).unwrap()),
                    commit
                );
            }
        }
    }
}
