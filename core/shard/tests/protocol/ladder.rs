//! A kind of collection that only tests have: members in the order of their scores.
//!
//! This file is all that the kind needs, so it is also the example to follow.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    collections::{Access, CollectionKind, Definition, FieldKey, OrderedKind, Rows},
    step::{Output, Reason},
};

/// The place of the rows that give each member's score.
const BY_MEMBER: u32 = 1;
/// The place of the rows that are named by a score and then its member.
const BY_SCORE: u32 = 2;

pub struct Ladder;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LadderStep {
    /// Gives a member its score, or removes it. 1 if it was a member.
    Put(Blob, Option<u32>),
    /// Up to so many members with their scores, from this score up.
    Range { from: u32, limit: usize },
    /// Removes up to so many of the lowest members, and returns them with their scores.
    Pop(usize),
    /// How many members there are.
    Len,
}

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub struct Header {
    members: i64,
}

impl Ladder {
    /// A kind that the product has is a line in the table instead.
    pub fn put_on_trial() {
        static DEFINITION: Definition = Definition::of::<Ladder>();
        CollectionKind::put_on_trial(&DEFINITION);
    }
}

impl OrderedKind for Ladder {
    const KIND: CollectionKind = CollectionKind::ON_TRIAL;
    const TYPE_NAME: &'static str = "ladder";
    type Step = LadderStep;
    type Header = Header;

    fn access(step: &LadderStep) -> Access {
        match step {
            LadderStep::Put(_, Some(_)) => Access::Write,
            LadderStep::Put(_, None) | LadderStep::Pop(_) => Access::Remove,
            LadderStep::Range { .. } | LadderStep::Len => Access::Read,
        }
    }

    fn run(step: LadderStep, header: &mut Header, rows: &mut dyn Rows) -> Result<Output, Reason> {
        let listed = |found: &[(Blob, Blob)]| {
            Output::Fields(found.iter().map(|(member, score)| (&**member, &**score)).collect())
        };
        Ok(match step {
            LadderStep::Put(member, score) => {
                let score = score.map(|score| Blob::new(&score.to_be_bytes()));
                Output::Integer(put(&member, score, header, rows)?.into())
            }
            LadderStep::Range { from, limit } => listed(&range(from, limit, rows)?),
            LadderStep::Pop(count) => {
                let lowest = range(0, count, rows)?;
                for (member, _) in &lowest {
                    put(member, None, header, rows)?;
                }
                listed(&lowest)
            }
            LadderStep::Len => Output::Integer(header.members),
        })
    }

    fn member(row: &FieldKey) -> Option<&[u8]> {
        (row.place == u64::from(BY_MEMBER)).then_some(&row.name)
    }
}

fn by_score(score: &[u8], member: &[u8]) -> FieldKey {
    FieldKey::new(BY_SCORE, Blob::new(&[score, member].concat()))
}

fn put(
    member: &Blob,
    score: Option<Blob>,
    header: &mut Header,
    rows: &mut dyn Rows,
) -> Result<bool, Reason> {
    let was = rows.set(FieldKey::new(BY_MEMBER, member.clone()), score.clone())?;
    if let Some(was) = &was {
        rows.set(by_score(was, member), None)?;
    }
    if let Some(score) = &score {
        rows.set(by_score(score, member), Some(Blob::default()))?;
    }
    header.members += i64::from(score.is_some()) - i64::from(was.is_some());
    Ok(was.is_some())
}

fn range(from: u32, limit: usize, rows: &mut dyn Rows) -> Result<Vec<(Blob, Blob)>, Reason> {
    let (start, end) = (by_score(&from.to_be_bytes(), &[]), FieldKey::at(u64::from(BY_SCORE) + 1));
    let found = rows.range(&start..&end, limit)?;
    Ok(found.iter().map(|(row, _)| (row.name[4..].into(), row.name[..4].into())).collect())
}
