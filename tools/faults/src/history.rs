//! What clients sent and what they got back. Every check is a function of this alone.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Time since the recording began, on the recorder's monotonic clock.
pub type Moment = Duration;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub ops: Vec<Op>,
    /// Nothing took effect after this, and all that there is was read once more.
    pub audit: Moment,
    /// When nodes could not be expected to answer. Missing if the faults were someone else's.
    pub absences: Option<Vec<Absence>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Absence {
    pub host: usize,
    pub from: Moment,
    pub until: Moment,
    /// When its process was last started, if that was meanwhile.
    #[serde(default)]
    pub restarted: Option<Moment>,
}

/// One thing that a client wanted, with every request that it made for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Op {
    /// Unique, and above zero.
    pub number: i64,
    #[serde(rename = "deed")]
    pub action: Action,
    pub tries: Vec<Try>,
    /// How often the audit found a write applied, on each shard that it wrote to.
    pub marks: Vec<i64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Action {
    Transfer(Transfer),
    /// Reads these accounts in one snapshot.
    Look(Vec<u32>),
    /// Buys one of a limited item. A numbered purchase learns its serial number; the others are
    /// shared adds.
    Purchase {
        item: u32,
        buyer: u32,
        numbered: bool,
    },
    /// Reads how many of an item were sold, and how many were paid for.
    Count {
        item: u32,
    },
}

/// The first account pays each of the others.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Transfer {
    pub accounts: Vec<u32>,
    pub amount: i64,
    /// An account that is only read, which is what write skew needs.
    pub witness: Option<u32>,
    pub form: Form,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Form {
    Txn,
    Block {
        id: bool,
    },
    /// A block after `WATCH`, which saw these stamps on the accounts and then the witness.
    Watched {
        id: bool,
        stamps: Vec<i64>,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Try {
    pub verb: Verb,
    pub host: usize,
    pub sent: Moment,
    pub ended: Moment,
    pub answer: Answer,
    /// The op just before it on its connection, if it was sent without waiting for that reply.
    #[serde(default)]
    pub behind: Option<i64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    Send,
    /// Sends, and hangs up without waiting.
    Abandon,
    Outcome,
    Peek,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Committed, or read. Nil is zero.
    Values(Vec<i64>),
    Aborted(String),
    /// `UNAVAILABLE` or `OVERLOADED`, with the whole line.
    Refused(String),
    Unknown,
    /// `PEEK` found nothing.
    NoOutcome,
    /// There was no connection, so nothing was sent.
    Unsent,
    /// The connection broke or timed out.
    Silence,
    /// A reply that this request should never get.
    Nonsense(String),
}

impl Answer {
    pub fn is_final(&self) -> bool {
        matches!(self, Answer::Values(_) | Answer::Aborted(_))
    }

    pub fn leaves_doubt(&self) -> bool {
        matches!(self, Answer::Unknown | Answer::Silence)
    }
}

impl Transfer {
    /// What it adds to the account at this place.
    pub fn change(&self, place: usize) -> i64 {
        if place == 0 { self.amount * (1 - self.accounts.len() as i64) } else { self.amount }
    }
}

impl Action {
    pub fn writes(&self) -> bool {
        matches!(self, Action::Transfer(_) | Action::Purchase { .. })
    }

    pub fn has_id(&self) -> bool {
        match self {
            Action::Transfer(Transfer {
                form: Form::Block { id } | Form::Watched { id, .. },
                ..
            }) => *id,
            other => other.writes(),
        }
    }
}

impl Op {
    pub fn began(&self) -> Moment {
        self.tries[0].sent
    }

    /// The first try that got a final answer.
    pub fn settled(&self) -> Option<&Try> {
        self.tries.iter().find(|it| it.answer.is_final())
    }

    /// What it returned and when, if it was acknowledged.
    pub fn values(&self) -> Option<(&[i64], Moment)> {
        match self.settled()? {
            Try { answer: Answer::Values(values), ended, .. } => Some((values, *ended)),
            _ => None,
        }
    }

    pub fn took_effect(&self) -> bool {
        self.marks.iter().any(|&mark| mark > 0)
    }
}
