//! The steps that read a sorted set. Each turns its question into ranks, and then selects those.

use std::{collections::BTreeSet, ops::Range};

use super::{
    Cursor, Cut, End, MAX_LISTED, MAX_SAMPLED, Score, Span,
    node::{self, FIRST_MEMBER_PLACE},
    tree::Tree,
};
use crate::{
    Blob, Threshold,
    collections::{CollectionKind, FieldKey, try_each},
    step::{MAX_WRITE_REPLY_BYTES, Output, Reason},
};

/// As in Redis, a scan returns a small set at once and in order, whatever its `COUNT`.
const WHOLE_PAGE_MEMBERS: u64 = 512;
/// A scan takes so many rows at a time, until its page has enough members or this many bytes.
const SCANNED_ROWS: Threshold = Threshold::new(256, 2);
const PAGE_BYTES: usize = 1 << 20;

/// Entries as an output.
pub fn listing<'a>(
    entries: impl Iterator<Item = &'a Blob>,
    with_scores: bool,
) -> Result<Output, Reason> {
    let pairs = pairs(entries, with_scores)?;
    Ok(Output::Fields(pairs.iter().map(|(member, score)| (*member, &**score)).collect()))
}

fn pairs<'a>(
    entries: impl Iterator<Item = &'a Blob>,
    with_scores: bool,
) -> Result<Vec<(&'a [u8], Blob)>, Reason> {
    let mut pairs = Vec::with_capacity(entries.size_hint().0);
    for entry in entries {
        let (score, member) = node::parse_entry(entry)?;
        pairs.push((member, if with_scores { score.text() } else { Blob::default() }));
    }
    Ok(pairs)
}

/// Up to `limit` of some ranks, after `offset` of them have been passed from one end.
pub fn narrow(ranks: Range<u64>, from: End, offset: u64, limit: u64) -> Range<u64> {
    let offset = offset.min(ranks.end - ranks.start);
    let length = limit.min(ranks.end - ranks.start - offset);
    match from {
        End::Lowest => ranks.start + offset..ranks.start + offset + length,
        End::Highest => ranks.end - offset - length..ranks.end - offset,
    }
}

impl Tree<'_> {
    pub fn score(&mut self, row: &FieldKey) -> Result<Option<Score>, Reason> {
        self.rows.get(row)?.map(|value| Ok(node::parse_entry(&value)?.0)).transpose()
    }

    pub fn rank_of_member(&mut self, from: End, member: Blob) -> Result<Option<u64>, Reason> {
        let row = node::member_row(member);
        let Some(score) = self.score(&row)? else { return Ok(None) };
        let below = self.rank(&node::entry(score, &row.name))?;
        Ok(Some(match from {
            End::Lowest => below,
            End::Highest => self.size()?.saturating_sub(below).saturating_sub(1),
        }))
    }

    /// The ranks of a span's members, counted from the lowest.
    pub fn ranks(&mut self, span: &Span, from: End) -> Result<Range<u64>, Reason> {
        match span {
            Span::Ranks(first, last) => {
                let size = self.size()?;
                let absolute = |rank: i64| if rank < 0 { rank + size as i64 } else { rank };
                let first = absolute(*first).max(0);
                let length = absolute(*last).saturating_sub(first).saturating_add(1).max(0);
                Ok(narrow(0..size, from, first as u64, length as u64))
            }
            Span::Between(low, high) => {
                let [start, end] = [low, high].map(|cut| self.rank_of_cut(cut));
                Ok(start?..end?.max(start?))
            }
        }
    }

    fn rank_of_cut(&mut self, cut: &Cut) -> Result<u64, Reason> {
        match cut {
            Cut::At(End::Lowest) => Ok(0),
            Cut::At(End::Highest) => self.size(),
            Cut::BelowScore(score) => self.rank(&score.to_bytes()),
            Cut::AboveScore(score) => self.rank(&score.successor().to_bytes()),
            Cut::BelowName(name) => self.rank_of_name(name),
            Cut::AboveName(name) => self.rank_of_name(&[name, &[0][..]].concat()),
        }
    }

    /// How many members have names below this one, if they are in byte order.
    fn rank_of_name(&mut self, name: &[u8]) -> Result<u64, Reason> {
        let (mut low, mut high) = (0, self.size()?);
        if high > 1 {
            let ends = self.select(&[0..1, high - 1..high])?;
            let (score, _) = node::parse_entry(&ends[0])?;
            if score == node::parse_entry(&ends[1])?.0 {
                return self.rank(&node::entry(score, name));
            }
        }
        while low < high {
            let middle = low.midpoint(high);
            let found = self.entries(middle..middle + 1, End::Lowest)?;
            let is_below = node::parse_entry(&found[0])?.1 < name;
            (low, high) = if is_below { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }

    /// The entries that have these ranks, starting from one end.
    pub fn entries(&mut self, ranks: Range<u64>, from: End) -> Result<Vec<Blob>, Reason> {
        let mut entries = match ranks.end - ranks.start {
            0 => Vec::new(),
            1..=MAX_LISTED => self.select(&[ranks])?,
            _ => return Err(Reason::TooLarge),
        };
        if from == End::Highest {
            entries.reverse();
        }
        Ok(entries)
    }

    pub fn sample(&mut self, count: i64, seed: u64) -> Result<Output, Reason> {
        let (size, mut random) = (self.size()?, fastrand::Rng::with_seed(seed));
        let wanted = count.unsigned_abs();
        if size == 0 || count >= size as i64 {
            return listing(self.entries(0..size, End::Lowest)?.iter(), true);
        }
        if wanted > MAX_LISTED || wanted.min(size) > MAX_SAMPLED {
            return Err(Reason::TooLarge);
        }
        self.rows.draw(wanted)?;
        let (mut drawn, mut different) = (Vec::new(), BTreeSet::new());
        for left in (0..wanted).rev() {
            // This is Floyd's way to draw without repeats.
            let highest = if count < 0 { size - 1 } else { size - 1 - left };
            let rank = random.u64(..=highest);
            let rank = if count > 0 && different.contains(&rank) { highest } else { rank };
            different.insert(rank);
            drawn.push(rank);
        }
        random.shuffle(&mut drawn);
        let ranks: Vec<_> = different.into_iter().map(|rank| rank..rank + 1).collect();
        let entries = self.select(&ranks)?;
        let places = drawn.into_iter().map(|rank| ranks.partition_point(|at| at.start < rank));
        let places: Vec<_> = places.collect();
        if places.iter().map(|&at| entries[at].len()).sum::<usize>() > 4 * MAX_WRITE_REPLY_BYTES {
            return Err(Reason::TooLarge);
        }
        let pairs = pairs(entries.iter(), true)?;
        Ok(Output::Fields(places.iter().map(|&at| (pairs[at].0, &*pairs[at].1)).collect()))
    }

    /// The entries of a scan's page, and the next cursor. Members that share a place come together.
    pub fn page(&mut self, Cursor { from, count }: Cursor) -> Result<(Vec<Blob>, u32), Reason> {
        if from == 0
            && let size @ ..=WHOLE_PAGE_MEMBERS = self.size()?
        {
            return Ok((self.entries(0..size, End::Lowest)?, 0));
        }
        let mut start = FieldKey::at(from.max(FIRST_MEMBER_PLACE).into());
        let (mut entries, mut bytes, end) = (Vec::new(), 0, FieldKey::at(FieldKey::END));
        loop {
            let wanted = (count as usize).saturating_sub(entries.len()).min(SCANNED_ROWS.get()) + 1;
            let rows = self.rows.range(&start..&end, wanted)?;
            for (row, value) in &rows {
                let is_full = entries.len() >= count as usize || bytes >= PAGE_BYTES;
                if is_full && row.place != start.place {
                    return Ok((entries, row.place as u32));
                }
                entries.push(node::entry(node::parse_entry(value)?.0, &row.name));
                (start.place, bytes) = (row.place, bytes + row.name.len());
            }
            let Some((last, _)) = rows.get(wanted - 1) else { return Ok((entries, 0)) };
            start = last.successor();
        }
    }

    pub fn is_plain_set(&self) -> bool {
        self.rows.kind() == Some(CollectionKind::SET)
    }

    pub fn operand(&mut self, among: Option<Vec<Blob>>) -> Result<Vec<Blob>, Reason> {
        let (is_set, mut entries) = (self.is_plain_set(), Vec::new());
        match among {
            Some(members) => try_each(members, |member| {
                let score = match is_set {
                    true => self.rows.get(&FieldKey::of(member.clone()))?.map(|_| Score::ONE),
                    false => self.score(&node::member_row(member.clone()))?,
                };
                entries.extend(score.map(|score| node::entry(score, &member)));
                Ok(())
            })?,
            None if is_set => {
                let (start, end) = (FieldKey::at(0), FieldKey::at(FieldKey::END));
                let rows = self.rows.range(&start..&end, self.rows.count() as usize)?;
                entries.extend(rows.iter().map(|(row, _)| node::entry(Score::ONE, &row.name)));
            }
            None => entries = self.size().and_then(|size| self.entries(0..size, End::Lowest))?,
        }
        Ok(entries)
    }
}
