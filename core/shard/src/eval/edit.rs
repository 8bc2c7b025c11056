//! What the steps of Redis's other commands mean: sets, expiry times, and edits in place.

use tallyport_model::{
    Blob,
    collections::CollectionKind,
    step::{
        self, Conditions, Kind, Lifetime, MAX_COPY_BYTES, MAX_COPY_FIELDS, MAX_VALUE_BYTES, Op,
        Output, ReadOp, Reason, WriteOp, float,
    },
};

use crate::{
    limits::{
        eval_edit::{
            MAX_NAME_BYTES, MAX_PLACE_BYTES, MAX_PLACE_FIELDS, MAX_SLICE_BYTES, WHOLE_SLICE_FIELDS,
        },
        overlay::NAME_BYTES_PER_EFFORT,
    },
    mvcc::{
        fields::{self, Entry},
        header::Value,
        key::Key,
        overlay::{Edited, Overlay},
    },
    row_keys::FieldKey,
};

type Result<T = Output> = std::result::Result<T, Reason>;

impl Overlay {
    /// How many fields a step would go through, draw or remove, apart from those that it returns.
    #[inline]
    pub fn effort(&self, op: &Op) -> u64 {
        let size = self.value.fields() as u64;
        let has_pool = self.pool.is_some() && !self.deletes_all_fields;
        // Without a pool, a draw copies every name. The head does not tell their bytes from the values'.
        let name_bytes = (self.value.bytes() as u64).min(size.saturating_mul(MAX_NAME_BYTES));
        let copied = size.max(name_bytes / NAME_BYTES_PER_EFFORT);
        let candidates = if has_pool { 0 } else { copied.saturating_add(self.removed) };
        match op {
            Op::ReadOp(ReadOp::Sample { count: repeating @ ..0, .. }) => {
                candidates.saturating_add(repeating.unsigned_abs())
            }
            Op::ReadOp(ReadOp::Sample { .. }) => candidates,
            Op::ReadOp(ReadOp::Slice { count, .. }) => {
                size.min(slice_length(*count, size) as u64) + self.removed
            }
            Op::Fields
            | Op::ReadOp(ReadOp::Members | ReadOp::Contents | ReadOp::SliceEnd { .. }) => {
                self.removed
            }
            Op::WriteOp { edit, .. }
                if matches!(**edit, WriteOp::Pop { .. } | WriteOp::Draw { .. }) =>
            {
                candidates
            }
            _ => 0,
        }
    }

    pub fn look(&mut self, key: &Key, look: &ReadOp) -> Result {
        Ok(match *look {
            ReadOp::Kind => Output::Integer(self.type_code()),
            ReadOp::Expiry if self.value == Value::Missing => Output::Integer(-2),
            ReadOp::Expiry => Output::Integer(self.meta.expires.map_or(-1, |at| at.get())),
            ReadOp::Contents => self.contents(key)?,
            ReadOp::Weight if self.value == Value::Missing => Output::Nil,
            ReadOp::Weight => {
                Output::Integer((key.name.len() + self.bytes() + 2 * self.value.fields()) as i64)
            }
            ReadOp::Length => {
                self.expect(Kind::String)?;
                Output::Integer(self.bytes() as i64)
            }
            ReadOp::Substring { first, last } => {
                Output::String(step::substring(self.text(key)?, first, last).into())
            }
            ReadOp::IsMember(ref member) => flag(self.has_member(key, member)?),
            ReadOp::MemberGuard { ref member, exists } => (self.has_member(key, member)? == exists)
                .then_some(Output::Nil)
                .ok_or(Reason::Guard)?,
            ReadOp::Cardinality => {
                self.expect(Kind::Set)?;
                Output::Integer(self.count()? as i64)
            }
            ReadOp::Members => {
                self.expect(Kind::Set)?;
                Output::Fields(self.pairs(key))
            }
            ReadOp::Sample { kind, count, seed } => {
                self.expect(kind)?;
                Output::Fields(self.sample(key, count, seed)?)
            }
            ReadOp::Slice { kind, from, count } => {
                self.expect(kind)?;
                let end = self.slice_end(key, from, count)?;
                let entries = self.entries_from(key, from.into());
                Output::Fields(fields::pack(entries.take_while(|(place, ..)| *place < end)))
            }
            ReadOp::SliceEnd { kind, from, count } => {
                self.expect(kind)?;
                Output::Integer((self.slice_end(key, from, count)? % FieldKey::END) as i64)
            }
        })
    }

    pub fn edit(&mut self, key: &Key, field: Option<&Blob>, edit: &WriteOp) -> Result {
        use WriteOp::{AddFloat, AddLongDouble, Store};
        if field.is_some()
            && !matches!(
                edit,
                Store { lifetime: Lifetime::Unchanged, .. }
                    | AddLongDouble { .. }
                    | AddFloat { .. }
            )
        {
            return Err(Reason::Error);
        }
        Ok(match *edit {
            WriteOp::Store { ref value, if_exists, lifetime } => {
                let exists = self.exists(key, field)?;
                let allowed = if_exists.is_none_or(|wanted| wanted == exists);
                if allowed {
                    let expires = self.meta.expires;
                    self.replace(key, field, value.clone());
                    self.meta.expires = expires;
                    self.live(key, lifetime);
                }
                flag(allowed)
            }
            WriteOp::Splice { offset, ref text } => {
                let length = self.text(key)?.len();
                let start = offset.map_or(length, |offset| offset as usize);
                if text.is_empty() && offset.is_some() {
                    return Ok(Output::Integer(length as i64));
                }
                self.overwrite(key, start, text)?;
                Output::Integer(length.max(start + text.len()) as i64)
            }
            WriteOp::SetBit { offset, bit } => {
                let (index, mask) = (offset as usize / 8, 0x80 >> (offset % 8));
                let was = self.text(key)?.get(index).copied();
                let byte = was.unwrap_or(0) & !mask | if bit { mask } else { 0 };
                if was != Some(byte) {
                    self.overwrite(key, index, &[byte])?;
                }
                flag(was.unwrap_or(0) & mask != 0)
            }
            WriteOp::AddLongDouble { ref amount } => {
                self.add(key, field, |value| float::add(value, amount))?
            }
            WriteOp::AddFloat { amount } => {
                self.add(key, field, |value| float::add_double(value, f64::from_bits(amount)))?
            }
            WriteOp::Insert(ref member) => {
                let is_new = !self.has_member(key, member)?;
                if is_new {
                    self.set(key, Some(member), Some(Blob::default()));
                    self.meta.kind = CollectionKind::SET;
                }
                flag(is_new)
            }
            WriteOp::Remove(ref member) => {
                let existed = self.has_member(key, member)?;
                if existed {
                    self.set(key, Some(member), None);
                }
                flag(existed)
            }
            WriteOp::Pop { count, seed } | WriteOp::Draw { count, seed } => {
                self.expect(Kind::Set)?;
                Output::Fields(self.pop(key, count, seed)?)
            }
            WriteOp::Expire { lifetime, only } => {
                let allowed = self.value != Value::Missing && self.allows(lifetime, only);
                if allowed {
                    self.live(key, lifetime);
                }
                flag(allowed)
            }
        })
    }

    /// A missing value counts as 0.
    fn add(
        &mut self,
        key: &Key,
        field: Option<&Blob>,
        sum: impl Fn(&[u8]) -> Result<Blob>,
    ) -> Result {
        let sum = sum(self.get(key, field)?.unwrap_or(b"0"))?;
        self.set(key, field, Some(sum.clone()));
        Ok(Output::String(sum))
    }

    pub fn type_code(&self) -> i64 {
        match self.value {
            Value::Missing => Kind::Missing as i64,
            Value::String(_) | Value::LongString { .. } => Kind::String as i64,
            Value::Hash { .. } => self.meta.kind.type_code(),
        }
    }

    fn expect(&self, kind: Kind) -> Result<()> {
        let codes = [kind as i64, Kind::Missing as i64];
        codes.contains(&self.type_code()).then_some(()).ok_or(Reason::WrongType)
    }

    fn bytes(&self) -> usize {
        self.edited().map_or(self.value.bytes(), <[u8]>::len)
    }

    fn contents(&self, key: &Key) -> Result {
        match self.value {
            // At an old snapshot it may have been smaller than it is now, and so not be loaded.
            Value::Hash { .. }
                if can_copy(&self.value)
                    && (self.deletes_all_fields || key.fields.is_complete()) =>
            {
                Ok(Output::Fields(self.pairs(key)))
            }
            Value::Hash { .. } => Err(Reason::TooLarge),
            _ => Ok(self.string().map_or(Output::Nil, Output::String)),
        }
    }

    /// The place before which a slice ends. Fields that share a place come together, and a slice
    /// may end early where the fields in memory do.
    fn slice_end(&self, key: &Key, from: u32, count: u32) -> Result<u64> {
        let from = u64::from(from);
        let known = if self.deletes_all_fields {
            FieldKey::END
        } else {
            key.fields.known_until(from).place
        };
        let wanted = slice_length(count, self.value.fields() as u64);
        match end_of_slice(self.entries_from(key, from), wanted) {
            Some(crowded) if crowded == from => Err(Reason::TooLarge),
            end => Ok(end.map_or(known, |end| end.min(known))),
        }
    }

    fn has_member(&self, key: &Key, member: &Blob) -> Result<bool> {
        self.expect(Kind::Set)?;
        self.exists(key, Some(member))
    }

    /// A missing string counts as an empty one.
    fn text<'a>(&'a self, key: &'a Key) -> Result<&'a [u8]> {
        Ok(self.get(key, None)?.unwrap_or_default())
    }

    /// The string is copied once, however many of a request's steps edit it.
    fn overwrite(&mut self, key: &Key, start: usize, part: &[u8]) -> Result<()> {
        let end = start + part.len();
        if end > MAX_VALUE_BYTES {
            return Err(Reason::TooLong);
        }
        let mut text = match self.edited.take() {
            Some(text) => text.0,
            None => self.text(key)?.to_vec(),
        };
        text.resize(text.len().max(end), 0);
        text[start..end].copy_from_slice(part);
        self.set(key, None, Some(Blob::default()));
        self.edited = Some(Box::new(Edited(text)));
        Ok(())
    }

    fn allows(&self, lifetime: Lifetime, only: Conditions) -> bool {
        let old = self.meta.expires.map(|at| at.get());
        let is_ordered = |later| match (lifetime, old) {
            (Lifetime::Until(new) | Lifetime::Over(new), Some(old)) => {
                new != old && (new > old) == later
            }
            _ => !later,
        };
        only.expiring.is_none_or(|wanted| wanted == old.is_some())
            && only.later.is_none_or(is_ordered)
    }

    /// Gives an existing key its lifetime.
    fn live(&mut self, key: &Key, lifetime: Lifetime) {
        self.written = true;
        match lifetime {
            Lifetime::Unchanged => {}
            Lifetime::Forever => self.meta.expires = None,
            Lifetime::Until(at) => self.meta.expires = at.max(1).try_into().ok(),
            Lifetime::Over(_) => self.set(key, None, None),
        }
    }
}

fn flag(set: bool) -> Output {
    Output::Integer(set.into())
}

pub fn can_copy(value: &Value) -> bool {
    value.fields() <= MAX_COPY_FIELDS && value.bytes() <= MAX_COPY_BYTES
}

/// How many fields a slice of a hash of this size aims to hold.
pub fn slice_length(count: u32, size: u64) -> usize {
    if size <= WHOLE_SLICE_FIELDS as u64 { WHOLE_SLICE_FIELDS } else { count.max(1) as usize }
}

/// The place of the first of these fields that a slice of `wanted` leaves out, if it leaves any.
/// It always leaves out a place that is too crowded, even the one at which it starts.
pub fn end_of_slice<'a>(entries: impl Iterator<Item = Entry<'a>>, wanted: usize) -> Option<u64> {
    let (mut bytes, mut last, mut before_place) = (0, None, (0, 0));
    for (taken, (place, name, value)) in entries.enumerate() {
        if last != Some(place) {
            if taken >= wanted || bytes >= MAX_SLICE_BYTES {
                return Some(place);
            }
            before_place = (taken, bytes);
        }
        (bytes, last) = (bytes + name.len() + value.len(), Some(place));
        if taken - before_place.0 >= MAX_PLACE_FIELDS || bytes - before_place.1 > MAX_PLACE_BYTES {
            return Some(place);
        }
    }
    None
}
