//! The steps that change a sorted set. Each changes the members' rows, and the tree or its tail.

use std::ops::Range;

use super::{End, Only, Score, node, notes::Note, tree::Tree};
use crate::{
    Blob,
    collections::{MAX_REMOVED, ordered, try_each},
    coverage,
    step::Reason,
};

impl Tree<'_> {
    /// Gives each member the score that `decide` makes of its old one and its operand, or removes it.
    /// Operands for one member are taken in order.
    fn update<T>(
        &mut self,
        members: impl IntoIterator<Item = (T, Blob)>,
        mut decide: impl FnMut(Option<Score>, &T) -> Result<Option<Score>, Reason>,
    ) -> Result<(), Reason> {
        let placed = |(operand, member)| (node::member_row(member), operand);
        let mut members: Vec<_> = members.into_iter().map(placed).collect();
        members.sort_by(|(a, _), (b, _)| a.cmp(b));
        let mut changes = Vec::new();
        try_each(members.chunk_by(|(a, _), (b, _)| a == b), |same| {
            let row = &same[0].0;
            let old = self.score(row)?;
            let new = same.iter().try_fold(old, |score, (_, operand)| {
                let next = decide(score, operand)?;
                // A later operand may put the old score back.
                if next != score {
                    self.rows.touch();
                }
                Ok(next)
            })?;
            if new != old {
                self.rows.set(row.clone(), new.map(|score| Blob::new(&score.to_bytes())))?;
                changes.push(Note { old, new, member: row.name.clone() });
            }
            Ok(())
        })?;
        self.take_changes(changes)
    }

    pub fn add(
        &mut self,
        members: Vec<(Score, Blob)>,
        only: Only,
        counts_changes: bool,
    ) -> Result<u64, Reason> {
        let mut count = 0;
        self.update(members, |old, &new| {
            let new = if only.allows(old, new) { Some(new) } else { old };
            count += u64::from(new != old && (counts_changes || old.is_none()));
            Ok(new)
        })?;
        Ok(count)
    }

    pub fn increment(
        &mut self,
        member: Blob,
        amount: Score,
        only: Only,
    ) -> Result<Option<Score>, Reason> {
        let mut stored = None;
        self.update([((), member)], |old, ()| {
            if old.is_none() || only.existing != Some(false) {
                let sum = Score::new(old.unwrap_or(Score::ZERO).number() + amount.number());
                stored = Some(sum.ok_or(Reason::Overflow)?).filter(|&sum| only.allows(old, sum));
            }
            Ok(stored.or(old))
        })?;
        Ok(stored)
    }

    pub fn remove(&mut self, members: Vec<Blob>) -> Result<u64, Reason> {
        let mut count = 0;
        self.update(members.into_iter().map(|member| ((), member)), |old, ()| {
            count += u64::from(old.is_some());
            Ok(None)
        })?;
        Ok(count)
    }

    /// Removes the entries that have these ranks, and returns them, starting from one end.
    pub fn take(&mut self, ranks: Range<u64>, from: End) -> Result<Vec<Blob>, Reason> {
        if ranks.end - ranks.start > MAX_REMOVED {
            return Err(Reason::TooLarge);
        }
        let entries = self.entries(ranks, from)?;
        self.remove_entries(&entries)?;
        Ok(entries)
    }

    fn remove_entries(&mut self, entries: &[Blob]) -> Result<(), Reason> {
        self.edit(entries.iter().map(|entry| (entry.clone(), false)).collect())?;
        let placed = |(score, member): (Score, &[u8])| (node::member_row(member.into()), score);
        let members = entries.iter().map(|entry| node::parse_entry(entry).map(placed));
        let mut members = members.collect::<Result<Vec<_>, _>>()?;
        // In any other order, each row would be a cache miss in every tree that it passes through.
        members.sort_unstable();
        members.into_iter().try_for_each(|(row, score)| {
            // Otherwise all who pop one cold set would wait for the disk together, once for each member.
            self.rows.deduce(&row, Some(&score.to_bytes()));
            self.rows.set(row, None).map(drop)
        })
    }

    /// Its work is in proportion to the members that go or to those that stay, whichever are fewer.
    pub fn remove_ranks(&mut self, ranks: Range<u64>) -> Result<u64, Reason> {
        let (size, removed) = (self.size()?.max(ranks.end), ranks.end - ranks.start);
        if ordered::is_rebuilt(removed, size - removed, self.rows)? {
            coverage::reached("a sorted set is rebuilt from the members that stay");
            let kept = self.select(&[0..ranks.start, ranks.end..size])?;
            let kept = kept.iter().map(|it| node::parse_entry(it).map(|(a, b)| (a, b.into())));
            let kept = kept.collect::<Result<_, _>>()?;
            // mutant: rebuilt_set_forgets_its_tree
            self.rows.clear();
            *self.header = Default::default();
            self.add(kept, Only::default(), false)?;
        } else {
            let entries = self.entries(ranks, End::Lowest)?;
            self.remove_entries(&entries)?;
        }
        Ok(removed)
    }
}
