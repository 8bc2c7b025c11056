//! Random draws from a hash or a set: `SPOP`, `SRANDMEMBER` and `HRANDFIELD`.
//!
//! A small collection is loaded whole. From a large one, each step [probes](super::probe) for a *pool* of
//! as many fields as it wants. Either way every field is equally likely, and draws are independent.
//!
//! A stored [`WriteOp::Pop`] must replay as it was evaluated. Its pool is one *stretch*: the fields that
//! follow a random place, a few more than all of the request's steps could draw or remove.

use fastrand::Rng;
use tallyport_model::{
    Blob,
    collections::CollectionKind,
    step::{Op, Pairs, ReadOp, Reason, WriteOp},
};

use crate::{
    limits::{
        cost::MAX_OUTPUT_BYTES,
        sample::{BYTES_PER_DRAW, MAX_DRAWS, SPARE_BYTES, SPARE_FIELDS},
    },
    mvcc::{
        header::Value,
        key::Key,
        overlay::{Overlay, Pool},
    },
    row_keys::FieldKey,
};

/// What all of a request's steps may draw from one key.
#[derive(Debug, Clone, Copy)]
pub struct Draws {
    /// Whether they draw from a stretch, and the place at which that begins.
    pub is_stretch: bool,
    pub start: u64,
    /// The most fields that the steps could draw or remove.
    pub count: u64,
}

impl Draws {
    /// For a step that draws, the most different fields that it wants, and its seed.
    #[inline]
    pub fn of_step(op: &Op) -> Option<(u64, u64)> {
        match op {
            Op::ReadOp(ReadOp::Sample { count, seed, .. }) => Some((count.unsigned_abs(), *seed)),
            Op::WriteOp { edit, .. } => match **edit {
                WriteOp::Pop { count, seed } | WriteOp::Draw { count, seed } => Some((count, seed)),
                _ => None,
            },
            _ => None,
        }
    }

    pub fn new(seed: u64) -> Draws {
        Draws { is_stretch: false, start: Rng::with_seed(!seed).u32(..).into(), count: 0 }
    }

    pub fn include(&mut self, op: &Op) {
        self.is_stretch |= is_old_pop(op);
        self.count = self.count.saturating_add(match op {
            Op::ReadOp(ReadOp::Sample { count, .. }) => count.unsigned_abs(),
            Op::WriteOp { edit, .. } => match **edit {
                WriteOp::Pop { count, .. } | WriteOp::Draw { count, .. } => count,
                WriteOp::Remove(_) => 1,
                _ => 0,
            },
            Op::Delete { .. } => 1,
            // It may remove every row, after which the key can become a hash or a set.
            Op::Collection(_) if op.writes() => u64::MAX,
            _ => 0,
        });
    }

    /// How many fields the stretch of a large collection has, unless it would have them all.
    pub fn pool_size(&self, value: &Value) -> Option<usize> {
        let average = value.bytes().checked_div(value.fields())?.max(1);
        let size = self.count.saturating_add((SPARE_BYTES / average).clamp(1, SPARE_FIELDS) as u64);
        (self.is_stretch && size < value.fields() as u64).then_some(size as usize)
    }
}

fn is_old_pop(op: &Op) -> bool {
    matches!(op, Op::WriteOp { edit, .. } if matches!(**edit, WriteOp::Pop { .. }))
}

impl Overlay {
    /// If the step draws by probing, what [`Draws::of_step`] says of it.
    #[inline]
    pub fn probes_for(&self, op: &Op) -> Option<(u64, u64)> {
        let is_hashed = |kind| [CollectionKind::HASH, CollectionKind::SET].contains(&kind);
        let is_large =
            self.huge && !self.deletes_all_fields && self.collection_kind().is_some_and(is_hashed);
        Draws::of_step(op).filter(|_| is_large && self.pool.is_none() && !is_old_pop(op))
    }

    /// `count` different fields, or with a negative count that many that may repeat.
    pub fn sample(&mut self, key: &Key, count: i64, seed: u64) -> Result<Pairs, Reason> {
        let (mut pool, mut swaps) = (self.take_pool(key), Vec::new());
        let drawn = self.draw(key, &mut pool.0, &mut swaps, count, seed);
        // A replay leaves out the steps that only read, so they must leave the pool as it was.
        // mutant: sample_keeps_pool
        swaps.into_iter().rev().for_each(|(a, b)| pool.0.swap(a, b));
        self.put_back(pool);
        drawn
    }

    pub fn pop(&mut self, key: &Key, count: u64, seed: u64) -> Result<Pairs, Reason> {
        let count = count.min(self.value.fields() as u64);
        let (mut pool, mut swaps) = (self.take_pool(key), Vec::new());
        let popped = self.draw(key, &mut pool.0, &mut swaps, count as i64, seed);
        pool.0.truncate(pool.0.len() - swaps.len());
        self.put_back(pool);
        let popped = popped?;
        let mut members: Vec<_> =
            popped.iter().map(|(name, _)| FieldKey::of(name.into())).collect();
        members.sort_unstable();
        members.iter().for_each(|member| self.set(key, Some(&member.name), None));
        Ok(popped)
    }

    /// The key's pool if it has one, and otherwise all of its fields.
    fn take_pool(&mut self, key: &Key) -> Pool {
        match &mut self.pool {
            Some(pool) if !self.deletes_all_fields => Pool(std::mem::take(&mut pool.0)),
            _ => Pool(self.all_entries(key).map(|(_, name, _)| name.into()).collect()),
        }
    }

    fn put_back(&mut self, pool: Pool) {
        if let Some(own) = &mut self.pool {
            **own = pool;
        }
    }

    /// A Fisher-Yates shuffle, stopped early. It moves the names that it tries to the end of `names`,
    /// and notes each swap. It fails with `Outdated` if too few of them exist, which can happen only
    /// at an old snapshot.
    fn draw(
        &self,
        key: &Key,
        names: &mut [Blob],
        swaps: &mut Vec<(usize, usize)>,
        count: i64,
        seed: u64,
    ) -> Result<Pairs, Reason> {
        let (mut random, size) = (Rng::with_seed(seed), self.value.fields() as u64);
        let wanted =
            if count < 0 && size > 0 { count.unsigned_abs() } else { size.min(count as u64) };
        if wanted > MAX_DRAWS {
            return Err(Reason::TooLarge);
        }
        let (mut distinct, mut chosen, mut bytes) = (Vec::<(Blob, &[u8])>::new(), Vec::new(), 0);
        while (chosen.len() as u64) < wanted {
            // A draw repeats an earlier one as often as it would in the whole collection.
            let repeat = if count < 0 { random.u64(..size) as usize } else { usize::MAX };
            let number = repeat.min(distinct.len());
            while number == distinct.len() {
                let last = (names.len() - swaps.len()).checked_sub(1).ok_or(Reason::Outdated)?;
                let other = random.u64(..=last as u64) as usize;
                names.swap(other, last);
                swaps.push((other, last));
                let value = self.get(key, Some(&names[last]))?;
                distinct.extend(value.map(|value| (names[last].clone(), value)));
            }
            let (name, value) = &distinct[number];
            bytes += name.len() + value.len() + BYTES_PER_DRAW;
            if bytes > MAX_OUTPUT_BYTES {
                return Err(Reason::TooLarge);
            }
            chosen.push(number);
        }
        Ok(chosen.into_iter().map(|number| (&*distinct[number].0, distinct[number].1)).collect())
    }
}
