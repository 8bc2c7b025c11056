//! Requests on sorted sets and a list: a few hot ones, which are used together with the economy's keys.

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Cursor, Cut, End, Only, Score, ScoreTest, SortedSetStep, Span},
    },
    coverage,
    request::Request,
    step::{Conditions, Op, ReadOp, Step, WriteOp},
};

use super::{Workload, extras::whole, lists::QUEUE};
use crate::steps::{answered, step};

/// Every member of a key that is named like this has the score 0, so that names can cut it.
const BY_NAME: &str = "lexicon";
const BY_SCORE: &str = "ladder";
/// A plain set, which only sales change.
const GUILD: &str = "guild";

/// The reads that show all of such a key: its order, and each member's own row.
pub(super) fn audit(key: &Blob) -> Vec<Step> {
    if key.starts_with(QUEUE.as_bytes()) {
        return vec![answered(key, List::op(&ListStep::Slice(0, -1)))];
    }
    let cursor = Cursor { from: 1, count: 10_000 };
    let (span, from) = (Span::ALL, End::Lowest);
    let list = SortedSetStep::List { span, from, offset: 0, limit: u64::MAX, with_scores: true };
    let reads = [list, SortedSetStep::PageEnd(cursor), SortedSetStep::Page(cursor)];
    let is_sorted = [BY_NAME, BY_SCORE].iter().any(|kind| key.starts_with(kind.as_bytes()));
    reads.iter().filter(|_| is_sorted).map(|read| answered(key, SortedSet::op(read))).collect()
}

impl Workload {
    pub(super) fn use_sorted_sets(&mut self) -> Request {
        coverage::reached("feature: sorted sets");
        let (is_read, mut key) = (self.rng.chance(self.read_share), self.sorted_set());
        if !is_read && self.rng.chance(self.sale_share) {
            return self.sale();
        }
        let mut steps = Vec::new();
        for _ in 0..self.rng.pick(&[1, 1, 2, 5]) {
            if self.rng.chance(0.3) {
                key = self.sorted_set();
            }
            // A block tries its writes out in a read.
            if self.rng.chance(if is_read { 0.1 } else { 0.8 }) {
                steps.push(Step { answered: !is_read, ..step(&key, self.change_scores(&key)) });
            }
            if is_read && self.rng.chance(0.2) {
                steps.extend(
                    self.browse_scores().iter().map(|it| answered(&key, SortedSet::op(it))),
                );
            } else if is_read || self.rng.chance(0.3) || steps.is_empty() {
                steps.push(answered(&key, self.read_scores(&key)));
            }
        }
        if is_read {
            let other = self.rng.chance(0.5).then(|| self.owned("wallet"));
            steps.extend(other.map(|key| self.look_at(&key)));
            if self.rng.chance(self.sale_share / 3.0) {
                let (guild, member) = (self.key(GUILD, 2), self.ranked_member());
                let look = self.rng.pick(&[ReadOp::IsMember(member), ReadOp::Cardinality]);
                steps.push(answered(&guild, Op::ReadOp(look)));
            }
            return Request::Read(steps.into());
        }
        if self.rng.chance(0.5) {
            steps.extend(self.draw_steps());
        }
        let request = self.write(steps);
        self.perhaps_as_batch(request)
    }

    /// A transaction whose steps on collections all name their members, so that many can share those.
    fn sale(&mut self) -> Request {
        coverage::reached("feature: sales that share collections");
        let mut steps = if self.rng.chance(0.6) { self.draw_steps() } else { Vec::new() };
        for _ in 0..self.rng.pick(&[1, 2, 3, 5]) {
            let key = if self.rng.chance(0.2) { self.key(GUILD, 2) } else { self.sorted_set() };
            // A few members come and go, so that small collections are always close to being emptied.
            let is_few =
                self.rng.chance(if key.starts_with(BY_SCORE.as_bytes()) { 0.2 } else { 0.9 });
            let member = if is_few { self.rng.between(4, 7).into() } else { self.ranked_member() };
            let (score, only) = (self.score(&key), Only::default());
            let op = match self.rng.below(10) {
                _ if key.starts_with(QUEUE.as_bytes()) => {
                    List::op(&ListStep::Append(self.element()))
                }
                0..5 if key.starts_with(GUILD.as_bytes()) => whole(WriteOp::Remove(member)),
                _ if key.starts_with(GUILD.as_bytes()) => whole(WriteOp::Insert(member)),
                0 => SortedSet::op(&SortedSetStep::Guard(member, ScoreTest::AtMost(score))),
                1 => SortedSet::op(&SortedSetStep::Score(member)),
                2..5 => SortedSet::op(&SortedSetStep::Remove(vec![member])),
                5..7 => SortedSet::op(&SortedSetStep::Increment { member, amount: score, only }),
                _ => {
                    let members = vec![(score, member)];
                    SortedSet::op(&SortedSetStep::Add { members, only, counts_changes: true })
                }
            };
            steps.push(Step { answered: self.rng.chance(0.5), ..step(&key, op) });
        }
        let request = self.write(steps);
        self.perhaps_as_batch(request)
    }

    fn sorted_set(&mut self) -> Blob {
        let (kind, owner) =
            self.rng.pick(&[(BY_SCORE, 0), (BY_SCORE, 0), (BY_SCORE, 1), (BY_NAME, 2), (QUEUE, 1)]);
        self.key(kind, owner)
    }

    /// Now and then a key is mistaken for the other kind.
    fn is_used_as_list(&mut self, key: &Blob) -> bool {
        key.starts_with(QUEUE.as_bytes()) != self.rng.chance(0.02)
    }

    fn change_scores(&mut self, key: &Blob) -> Op {
        let [existing, greater] =
            [(); 2].map(|()| self.rng.pick(&[None, None, None, Some(true), Some(false)]));
        let (only, count) = (Only { existing, greater }, self.rng.pick(&[1, 1, 3, 12, 40]));
        SortedSet::op(&match self.rng.below(40) {
            0 | 1 => return Op::Delete { field: None },
            2 if self.rng.chance(0.3) => return whole(WriteOp::Insert(self.ranked_member())),
            3 => {
                return whole(WriteOp::Expire {
                    lifetime: self.lifetime(),
                    only: Conditions::default(),
                });
            }
            _ if self.is_used_as_list(key) => return self.change_list(),
            4..8 => SortedSetStep::RemoveSpan(self.span(key)),
            8..15 => {
                SortedSetStep::Pop { from: self.end(), count: self.rng.pick(&[0, 1, 1, 2, 9]) }
            }
            15..19 => SortedSetStep::Remove((0..count).map(|_| self.ranked_member()).collect()),
            19..25 => SortedSetStep::Increment {
                member: self.ranked_member(),
                amount: self.score(key),
                only,
            },
            _ => {
                let members = (0..count).map(|_| (self.score(key), self.ranked_member())).collect();
                SortedSetStep::Add { members, only, counts_changes: self.rng.chance(0.5) }
            }
        })
    }

    /// A read that has one right answer.
    fn read_scores(&mut self, key: &Blob) -> Op {
        let (member, score) = (self.ranked_member(), self.score(key));
        SortedSet::op(&match self.rng.below(12) {
            0 if self.rng.chance(0.3) => {
                return Op::ReadOp(ReadOp::MemberGuard { member, exists: self.rng.chance(0.3) });
            }
            0 => return Op::ReadOp(ReadOp::Kind),
            _ if self.is_used_as_list(key) => return self.read_list(),
            1 => SortedSetStep::Score(member),
            2 | 3 => SortedSetStep::Rank(self.end(), member),
            4 | 5 => SortedSetStep::Count(self.span(key)),
            6 => SortedSetStep::Operand { among: Some(vec![member, self.ranked_member()]) },
            7 => {
                use ScoreTest::*;
                let compared = self.rng.pick(&[Equal, NotEqual, Less, AtMost, Greater, AtLeast]);
                SortedSetStep::Guard(member, self.rng.pick(&[Exists, Absent, compared(score)]))
            }
            _ => SortedSetStep::List {
                span: self.span(key),
                from: self.end(),
                offset: self.rng.pick(&[0, 0, 1, 7, u64::MAX]),
                limit: self.rng.pick(&[1, 3, 10, u64::MAX]),
                with_scores: self.rng.chance(0.7),
            },
        })
    }

    /// Reads that have many.
    fn browse_scores(&mut self) -> Vec<SortedSetStep> {
        let (seed, count) = (self.rng.bits(), self.rng.pick(&[1, 5, 200]));
        let cursor = Cursor { from: self.rng.pick(&[0, seed as u32]), count };
        match self.rng.below(3) {
            0 => vec![SortedSetStep::PageEnd(cursor), SortedSetStep::Page(cursor)],
            1 => vec![SortedSetStep::OperandSize, SortedSetStep::Operand { among: None }],
            _ => vec![SortedSetStep::Sample {
                count: i64::from(count) * self.rng.pick(&[1, -1]),
                seed,
            }],
        }
    }

    fn span(&mut self, key: &Blob) -> Span {
        if self.rng.chance(0.5) {
            let reach = self.rng.pick(&[3, 30]);
            return Span::Ranks(
                self.rng.between(-reach / 3, reach),
                self.rng.between(-reach, reach),
            );
        }
        let [low, high] = [End::Lowest, End::Highest].map(|end| {
            match (self.rng.below(3), key.starts_with(BY_NAME.as_bytes())) {
                (0, _) => Cut::At(end),
                (1, true) => Cut::BelowName(self.ranked_member()),
                (_, true) => Cut::AboveName(self.ranked_member()),
                (1, false) => Cut::BelowScore(self.score(key)),
                (_, false) => Cut::AboveScore(self.score(key)),
            }
        });
        Span::Between(low, high)
    }

    fn end(&mut self) -> End {
        self.rng.pick(&[End::Lowest, End::Highest])
    }

    fn score(&mut self, key: &Blob) -> Score {
        let reach = if key.starts_with(BY_NAME.as_bytes()) { 0 } else { self.rng.pick(&[2, 300]) };
        Score::new(self.rng.between(-reach, reach) as f64).expect("it is a number")
    }

    /// Some are long, and many begin with another.
    fn ranked_member(&mut self) -> Blob {
        match self.rng.below(2 * self.players + 40) {
            0 => Blob::default(),
            number @ 1..4 => format!("{}{number}", "-".repeat(600)).as_str().into(),
            number => (number as i64).into(),
        }
    }
}
