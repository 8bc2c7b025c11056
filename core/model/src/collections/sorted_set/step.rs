//! What can be done with a sorted set. Intents store these, so a new variant goes at the end.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::Score;
use crate::Blob;

/// One step on a sorted set. It returns scores as text, and members as fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortedSetStep {
    /// Gives members their scores, one after another, and counts the new ones.
    Add {
        /// Each score with its member.
        members: Vec<(Score, Blob)>,
        /// Which of them are let through.
        only: Only,
        /// Whether a member whose score changes is counted too.
        counts_changes: bool,
    },
    /// The new score, or nil if it is not let through. A sum that is no number fails as an overflow.
    Increment {
        /// A missing one starts from 0.
        member: Blob,
        /// What to add.
        amount: Score,
        /// Whether it is let through.
        only: Only,
    },
    /// Removes members, and counts those that were there.
    Remove(Vec<Blob>),
    /// Removes the members in a span, and counts them.
    RemoveSpan(Span),
    /// Removes members from one end, and returns them with their scores.
    Pop {
        /// Where to start.
        from: End,
        /// The most to remove.
        count: u64,
    },
    /// A member's score, or nil.
    Score(Blob),
    /// How many members lie between an end and this one, or nil.
    Rank(End, Blob),
    /// How many members lie in a span.
    Count(Span),
    /// Some of the members in a span.
    List {
        /// Ranks in it count from the same end.
        span: Span,
        /// Where to start.
        from: End,
        /// How many to pass over.
        offset: u64,
        /// The most to return.
        limit: u64,
        /// If not, their values are empty.
        with_scores: bool,
    },
    /// Random members with their scores.
    Sample {
        /// So many different ones at most, or if it is negative, exactly so many with repeats.
        count: i64,
        /// Makes the choice random, and yet the same each time that the step is evaluated.
        seed: u64,
    },
    /// About so many members from a cursor on, with their scores.
    Page(Cursor),
    /// The cursor that follows that page, or 0.
    PageEnd(Cursor),
    /// Members with their scores, for a union or the like. It also reads a set, whose scores are all 1.
    Operand {
        /// If this is given, it returns only those of these that it has.
        among: Option<Vec<Blob>>,
    },
    /// How many members that set or sorted set has.
    OperandSize,
    /// Fails as a guard unless the test holds for this member.
    Guard(Blob, ScoreTest),
}

/// One end of the order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The least score, and among equals the first member in byte order.
    Lowest,
    /// The opposite.
    Highest,
}

/// When a member is given a score.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Only {
    /// Whether it must be a member already, or must not.
    pub existing: Option<bool>,
    /// Whether a member's new score must be greater than its old, or must be less.
    pub greater: Option<bool>,
}

impl Only {
    pub(super) fn allows(self, old: Option<Score>, new: Score) -> bool {
        let is_ordered = |(greater, old)| new != old && (new > old) == greater;
        self.existing.is_none_or(|wanted| wanted == old.is_some())
            && self.greater.zip(old).is_none_or(is_ordered)
    }
}

/// Some members that are next to each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Span {
    /// The first and the last rank. A negative one counts from the other end.
    Ranks(i64, i64),
    /// Those above the first cut and below the second.
    Between(Cut, Cut),
}

impl Span {
    /// Every member.
    pub const ALL: Span = Span::Ranks(0, -1);
}

/// A point between two members. Names cut a set only if its members are in byte order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cut {
    /// Beyond every member.
    At(End),
    /// Just below the members that have this score.
    BelowScore(Score),
    /// Just above them.
    AboveScore(Score),
    /// Just below where this member would be.
    BelowName(Blob),
    /// Just above that.
    AboveName(Blob),
}

/// A position in a scan, and the size of its page.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The number that the client was given, or 0.
    pub from: u32,
    /// Roughly how many members the page holds.
    pub count: u32,
}

/// The condition of a guard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScoreTest {
    /// It is a member.
    Exists,
    /// It is not.
    Absent,
    /// A missing member's score equals nothing.
    Equal(Score),
    /// The opposite of `Equal`.
    NotEqual(Score),
    /// A missing member's score counts as 0.
    Less(Score),
    /// As `Less`, for `<=`.
    AtMost(Score),
    /// As `Less`, for `>`.
    Greater(Score),
    /// As `Less`, for `>=`.
    AtLeast(Score),
}

impl ScoreTest {
    pub(super) fn holds(self, score: Option<Score>) -> bool {
        let against = |bound| -> Ordering { score.unwrap_or(Score::ZERO).cmp(&bound) };
        match self {
            ScoreTest::Exists => score.is_some(),
            ScoreTest::Absent => score.is_none(),
            ScoreTest::Equal(other) => score == Some(other),
            ScoreTest::NotEqual(other) => score != Some(other),
            ScoreTest::Less(bound) => against(bound).is_lt(),
            ScoreTest::AtMost(bound) => against(bound).is_le(),
            ScoreTest::Greater(bound) => against(bound).is_gt(),
            ScoreTest::AtLeast(bound) => against(bound).is_ge(),
        }
    }
}
