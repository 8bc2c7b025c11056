//! What the steps on a sorted set mean. It sorts a list for every step, and its scores are integers.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Cut, End, Only, Score, ScoreTest, SortedSetStep, Span},
    },
    control::{Content, Entry},
    step::{self, Op, Output, Reason},
};

use super::sequential::Value;

pub type Scores = BTreeMap<Blob, i64>;

/// Members' rows lie at this place and above.
const MEMBER_PLACES: u32 = 1 << 31;

impl Value {
    /// Whether Redis counts a step as a write, though it leaves the value equal.
    pub(super) fn is_touched_by(&self, op: &Op) -> bool {
        if let Some(SortedSetStep::Add { members, only, counts_changes }) = SortedSet::step(op) {
            return members.into_iter().any(|member| {
                let alone = SortedSetStep::Add { members: vec![member], only, counts_changes };
                let mut after = self.clone();
                after.apply(&SortedSet::op(&alone)).is_ok() && after != *self
            });
        }
        let rewrites = matches!(
            List::step(op),
            Some(ListStep::Set(..) | ListStep::Trim(..) | ListStep::Rotate(..))
        );
        rewrites && *self != Value::Missing
    }

    /// Runs a step on a value that has been parted from its expiry.
    pub(super) fn apply_to_scores(&mut self, step: SortedSetStep) -> Result<Output, Reason> {
        let reads_sets = matches!(step, SortedSetStep::Operand { .. } | SortedSetStep::OperandSize);
        let mut scores = match self {
            Value::Missing => Scores::new(),
            Value::SortedSet(scores) => std::mem::take(scores),
            Value::Set(members) if reads_sets => {
                return run(step, &mut members.iter().map(|it| (it.clone(), 1)).collect());
            }
            _ => return Err(Reason::WrongType),
        };
        let output = run(step, &mut scores);
        *self = Value::of_scores(scores);
        output
    }

    pub(super) fn of_scores(scores: Scores) -> Value {
        if scores.is_empty() { Value::Missing } else { Value::SortedSet(scores) }
    }
}

fn run(step: SortedSetStep, scores: &mut Scores) -> Result<Output, Reason> {
    let count = |count: usize| Output::Integer(count as i64);
    let text = |score: Option<&i64>| score.map_or(Output::Nil, |&it| Output::String(it.into()));
    let remove = |scores: &mut Scores, members: &[(i64, Blob)]| {
        members.iter().for_each(|(_, member)| _ = scores.remove(member));
    };
    Ok(match step {
        SortedSetStep::Add { members, only, counts_changes } => {
            let is_counted = |(score, member): &(Score, Blob)| {
                let old = scores.get(member).copied();
                put(scores, member, whole(*score), only)
                    && (old.is_none() || counts_changes && old != Some(whole(*score)))
            };
            count(members.into_iter().filter(is_counted).count())
        }
        SortedSetStep::Increment { member, amount, only } => {
            let sum = scores.get(&member).unwrap_or(&0) + whole(amount);
            text(put(scores, &member, sum, only).then_some(&sum))
        }
        SortedSetStep::Remove(members) => {
            count(members.iter().filter_map(|member| scores.remove(member)).count())
        }
        SortedSetStep::RemoveSpan(span) => {
            let members = within(scores, &span, End::Lowest);
            remove(scores, &members);
            count(members.len())
        }
        SortedSetStep::Pop { from, count } => {
            let mut members = within(scores, &Span::ALL, from);
            members.truncate(count as usize);
            remove(scores, &members);
            listing(members, true)
        }
        SortedSetStep::Score(member) => text(scores.get(&member)),
        SortedSetStep::Rank(from, member) => {
            let all = within(scores, &Span::ALL, from);
            all.iter().position(|(_, other)| *other == member).map_or(Output::Nil, count)
        }
        SortedSetStep::Count(span) => count(within(scores, &span, End::Lowest).len()),
        SortedSetStep::List { span, from, offset, limit, with_scores } => {
            let members = within(scores, &span, from).into_iter();
            listing(members.skip(offset as usize).take(limit as usize), with_scores)
        }
        SortedSetStep::Operand { among: Some(members) } => {
            listing(members.into_iter().filter_map(|it| Some((*scores.get(&it)?, it))), true)
        }
        SortedSetStep::OperandSize => count(scores.len()),
        // All but the first have many right answers, which [`is_possible`] finds among these.
        SortedSetStep::Operand { among: None }
        | SortedSetStep::Sample { .. }
        | SortedSetStep::Page(_)
        | SortedSetStep::PageEnd(_) => listing(within(scores, &Span::ALL, End::Lowest), true),
        SortedSetStep::Guard(member, test) => {
            let (score, or_zero) =
                (scores.get(&member).copied(), *scores.get(&member).unwrap_or(&0));
            let holds = match test {
                ScoreTest::Exists => score.is_some(),
                ScoreTest::Absent => score.is_none(),
                ScoreTest::Equal(other) => score == Some(whole(other)),
                ScoreTest::NotEqual(other) => score != Some(whole(other)),
                ScoreTest::Less(bound) => or_zero < whole(bound),
                ScoreTest::AtMost(bound) => or_zero <= whole(bound),
                ScoreTest::Greater(bound) => or_zero > whole(bound),
                ScoreTest::AtLeast(bound) => or_zero >= whole(bound),
            };
            holds.then_some(Output::Nil).ok_or(Reason::Guard)?
        }
    })
}

fn whole(score: Score) -> i64 {
    score.number() as i64
}

/// Returns whether the score was let through.
fn put(scores: &mut Scores, member: &Blob, score: i64, only: Only) -> bool {
    let is_allowed = match (scores.get(member), only.existing, only.greater) {
        (None, existing, _) => existing != Some(true),
        (Some(_), Some(false), _) => false,
        (Some(&old), _, Some(true)) => score > old,
        (Some(&old), _, Some(false)) => score < old,
        (Some(_), _, None) => true,
    };
    scores.extend(is_allowed.then(|| (member.clone(), score)));
    is_allowed
}

/// The members in a span, starting from one end.
fn within(scores: &Scores, span: &Span, from: End) -> Vec<(i64, Blob)> {
    let mut all: Vec<_> = scores.iter().map(|(member, score)| (*score, member.clone())).collect();
    all.sort_by(|a, b| if from == End::Lowest { a.cmp(b) } else { b.cmp(a) });
    let absolute = |rank: i64| if rank < 0 { rank + scores.len() as i64 } else { rank };
    let is_above = |cut: &Cut, (score, member): &(i64, Blob)| match cut {
        Cut::At(end) => *end == End::Lowest,
        Cut::BelowScore(bound) => *score >= whole(*bound),
        Cut::AboveScore(bound) => *score > whole(*bound),
        Cut::BelowName(bound) => member >= bound,
        Cut::AboveName(bound) => member > bound,
    };
    let inside = all.into_iter().zip(0..).filter(|(entry, rank)| match span {
        Span::Ranks(first, last) => (absolute(*first)..=absolute(*last)).contains(rank),
        Span::Between(low, high) => is_above(low, entry) && !is_above(high, entry),
    });
    inside.map(|(entry, _)| entry).collect()
}

fn listing(members: impl IntoIterator<Item = (i64, Blob)>, with_scores: bool) -> Output {
    let spell = |(score, member)| (member, if with_scores { Blob::from(score) } else { "".into() });
    let pairs: Vec<(Blob, Blob)> = members.into_iter().map(spell).collect();
    Output::Fields(pairs.iter().map(|(member, score)| (&**member, &**score)).collect())
}

/// For a step that has many right answers, whether `output` is one of them. `all` is the whole set, and
/// `previous` is the output of the step before.
pub fn is_possible(
    step: &SortedSetStep,
    all: &Output,
    output: &Output,
    previous: &Output,
) -> Option<bool> {
    let Output::Fields(all) = all else { return None };
    let all: BTreeSet<_> = all.iter().collect();
    Some(match (step, output, previous) {
        (&SortedSetStep::Sample { count, .. }, Output::Fields(drawn), _) => {
            let (different, wanted) =
                (BTreeSet::from_iter(drawn.iter()), count.unsigned_abs() as usize);
            different.is_subset(&all)
                && match count < 0 && !all.is_empty() {
                    true => drawn.len() == wanted,
                    false => [drawn.len(), different.len()] == [wanted.min(all.len()); 2],
                }
        }
        (SortedSetStep::Operand { among: None }, Output::Fields(given), _) => {
            given.len() == all.len() && BTreeSet::from_iter(given.iter()) == all
        }
        (SortedSetStep::PageEnd(cursor), &Output::Integer(end), _) => {
            end == 0 || end > cursor.from.into()
        }
        (SortedSetStep::Page(cursor), Output::Fields(page), &Output::Integer(end)) => {
            let places = i64::from(cursor.from)..if end == 0 { i64::MAX } else { end };
            let is_due = |member| places.contains(&(MEMBER_PLACES | step::place(member)).into());
            let mut page = Vec::from_iter(page.iter());
            page.sort_unstable();
            all.into_iter().filter(|(member, _)| is_due(member)).eq(page)
        }
        _ => return None,
    })
}

/// A score as a member's row holds it.
pub fn stored(score: i64) -> Blob {
    let bits = (score as f64).to_bits();
    Blob::new(&(if score < 0 { !bits } else { bits ^ 1 << 63 }).to_be_bytes())
}

/// The score in a member's row, if that holds an integer.
pub fn parse_stored(value: &Blob) -> Option<i64> {
    tallyport_model::integer(&SortedSet::show(value)).filter(|&score| stored(score) == *value)
}

/// A backup's entry, without a list's header or what depends on the shape of a sorted set's tree.
/// That those are whole shows in the answers of a cluster that is restored from it.
pub fn without_tree(entry: &Entry) -> Option<Entry> {
    let content = match entry.content.clone() {
        Content::Collection { kind: kind @ (SortedSet::KIND | List::KIND), expires, .. } => {
            Content::Collection { size: 0, kind, expires, bytes: 0 }
        }
        Content::Row { place, name, value }
            if tallyport_model::integer(&name)
                .is_some_and(|it| it as u32 % (1 << 31) + 1 == place) =>
        {
            Content::Field { field: name, value }
        }
        Content::Row { place: ..MEMBER_PLACES, .. } => return None,
        Content::Row { place, name, value } if place == MEMBER_PLACES | step::place(&name) => {
            Content::Field { field: name, value }
        }
        other => other,
    };
    Some(Entry { name: entry.name.clone(), content })
}
