//! What the steps of Redis's other commands mean: sets, expiry times, and edits in place.

use tallyport_model::{
    Blob,
    step::{
        self, Conditions, Edit, Kind, Lifetime, Look, MAX_VALUE_BYTES, Op, Output, Pairs, Reason,
    },
};

use crate::{
    draft::{Draft, MAX_OUTPUT_BYTES},
    head::Value,
    key::{Key, Part},
};

type Result<T = Output> = std::result::Result<T, Reason>;

/// Whether a step may delete its whole key, or put a string in its place.
pub fn replaces_key(op: &Op) -> bool {
    match op {
        Op::Set { field: None, .. } | Op::Delete { field: None } => true,
        Op::Edit { field: None, edit } => {
            matches!(**edit, Edit::Store { .. } | Edit::Expire { lifetime: Lifetime::Over(_), .. })
        }
        _ => false,
    }
}

/// What any other look or edit needs in memory, besides the key's head.
pub fn part(op: &Op) -> Option<Part> {
    match op {
        Op::Look(Look::Kind | Look::Expiry | Look::Cardinality) => None,
        Op::Look(Look::IsMember(member)) => Some(Part::Field(member.clone())),
        Op::Edit { field: Some(field), .. } => Some(Part::Field(field.clone())),
        Op::Edit { edit, .. } => match &**edit {
            Edit::Insert(member) | Edit::Remove(member) => Some(Part::Field(member.clone())),
            Edit::Pop { .. } => Some(Part::AllFields),
            _ => None,
        },
        _ => Some(Part::AllFields),
    }
}

impl Draft {
    /// How many fields a step would go through or draw, apart from those that it returns.
    #[inline]
    pub fn effort(&self, op: &Op) -> u64 {
        let draws = match op {
            Op::Look(Look::Sample { count: repeating @ ..0, .. }) => repeating.unsigned_abs(),
            Op::Look(Look::Sample { .. } | Look::Slice { .. } | Look::Weight) => 0,
            Op::Edit { edit, .. } if matches!(**edit, Edit::Pop { .. }) => 0,
            _ => return 0,
        };
        draws.saturating_add(self.count().unwrap_or(0))
    }

    pub fn look(&self, key: &Key, look: &Look) -> Result {
        Ok(match *look {
            Look::Kind => Output::Integer(self.kind() as i64),
            Look::Expiry if self.value == Value::Missing => Output::Integer(-2),
            Look::Expiry => Output::Integer(self.traits.expires.map_or(-1, |at| at.get())),
            Look::Contents => self.contents(key),
            Look::Weight => match self.contents(key) {
                Output::Nil => Output::Nil,
                contents => Output::Integer((key.name.len() + contents.size()) as i64),
            },
            Look::IsMember(ref member) => flag(self.has_member(key, member)?),
            Look::Cardinality => {
                self.expect(Kind::Set)?;
                Output::Integer(self.count()? as i64)
            }
            Look::Members => Output::Fields(self.all(key, Kind::Set)?),
            Look::Sample { kind, count, seed } => {
                Output::Fields(sample(&self.all(key, kind)?, count, seed)?)
            }
            Look::Slice { kind, from, count } => {
                let all = self.all(key, kind)?;
                let end = step::slice_end(from, count, all.len() as u64);
                let is_within = |place| place >= from && end.is_none_or(|end| place < end);
                let slice = all.iter().filter(|(name, _)| is_within(step::place(name)));
                Output::Fields(slice.collect())
            }
        })
    }

    pub fn edit(&mut self, key: &Key, field: Option<&Blob>, edit: &Edit) -> Result {
        use Edit::{AddFloat, Store};
        if field.is_some()
            && !matches!(edit, Store { lifetime: Lifetime::Unchanged, .. } | AddFloat { .. })
        {
            return Err(Reason::Error);
        }
        Ok(match *edit {
            Edit::Store { ref value, if_exists, lifetime } => {
                let exists = self.exists(key, field)?;
                let allowed = if_exists.is_none_or(|wanted| wanted == exists);
                if allowed {
                    let expires = self.traits.expires;
                    self.replace(key, field, value.clone());
                    self.traits.expires = expires;
                    self.live(key, lifetime);
                }
                flag(allowed)
            }
            Edit::Splice { offset, ref text } => {
                let length = self.text(key)?.len();
                let start = offset.map_or(length, |offset| offset as usize);
                if text.is_empty() && offset.is_some() {
                    return Ok(Output::Integer(length as i64));
                }
                self.overwrite(key, start, text)?;
                Output::Integer(length.max(start + text.len()) as i64)
            }
            Edit::SetBit { offset, bit } => {
                let (index, mask) = (offset as usize / 8, 0x80 >> (offset % 8));
                let was = self.text(key)?.get(index).copied();
                let byte = was.unwrap_or(0) & !mask | if bit { mask } else { 0 };
                if was != Some(byte) {
                    self.overwrite(key, index, &[byte])?;
                }
                flag(was.unwrap_or(0) & mask != 0)
            }
            Edit::AddFloat { amount } => {
                let value = self.get(key, field)?.map_or(Some(0.0), step::float);
                let sum = add(value.ok_or(Reason::NotFloat)?, f64::from_bits(amount))?;
                self.set(key, field, Some(sum.clone()));
                Output::Text(sum)
            }
            Edit::Insert(ref member) => {
                let is_new = !self.has_member(key, member)?;
                if is_new {
                    self.set(key, Some(member), Some(Blob::default()));
                    self.traits.is_set = true;
                }
                flag(is_new)
            }
            Edit::Remove(ref member) => {
                let existed = self.has_member(key, member)?;
                if existed {
                    self.set(key, Some(member), None);
                }
                flag(existed)
            }
            Edit::Pop { count, seed } => {
                let count = count.try_into().unwrap_or(i64::MAX);
                let popped = sample(&self.all(key, Kind::Set)?, count, seed)?;
                popped.iter().for_each(|(member, _)| self.set(key, Some(&member.into()), None));
                Output::Fields(popped)
            }
            Edit::Expire { lifetime, only } => {
                let allowed = self.value != Value::Missing && self.allows(lifetime, only);
                if allowed {
                    self.live(key, lifetime);
                }
                flag(allowed)
            }
        })
    }

    fn kind(&self) -> Kind {
        match self.value {
            Value::Missing => Kind::Missing,
            Value::Text(_) => Kind::Text,
            Value::Hash { .. } if self.traits.is_set => Kind::Set,
            Value::Hash { .. } => Kind::Hash,
        }
    }

    fn expect(&self, kind: Kind) -> Result<()> {
        [kind, Kind::Missing].contains(&self.kind()).then_some(()).ok_or(Reason::WrongType)
    }

    fn contents(&self, key: &Key) -> Output {
        match &self.value {
            Value::Missing => Output::Nil,
            Value::Text(text) => Output::Text(text.clone()),
            Value::Hash { .. } => Output::Fields(self.pairs(key)),
        }
    }

    fn all(&self, key: &Key, kind: Kind) -> Result<Pairs> {
        self.expect(kind).map(|()| self.pairs(key))
    }

    fn has_member(&self, key: &Key, member: &Blob) -> Result<bool> {
        self.expect(Kind::Set)?;
        self.exists(key, Some(member))
    }

    /// A missing string counts as an empty one.
    fn text<'a>(&'a self, key: &'a Key) -> Result<&'a [u8]> {
        Ok(self.get(key, None)?.unwrap_or_default())
    }

    fn overwrite(&mut self, key: &Key, start: usize, part: &[u8]) -> Result<()> {
        let (mut text, end) = (self.text(key)?.to_vec(), start + part.len());
        if end > MAX_VALUE_BYTES {
            return Err(Reason::TooLong);
        }
        text.resize(text.len().max(end), 0);
        text[start..end].copy_from_slice(part);
        self.set(key, None, Some(Blob::new(&text)));
        Ok(())
    }

    fn allows(&self, lifetime: Lifetime, only: Conditions) -> bool {
        let old = self.traits.expires.map(|at| at.get());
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
            Lifetime::Forever => self.traits.expires = None,
            Lifetime::Until(at) => self.traits.expires = at.max(1).try_into().ok(),
            Lifetime::Over(_) => self.set(key, None, None),
        }
    }
}

fn flag(set: bool) -> Output {
    Output::Integer(set.into())
}

/// `count` different pairs, or with a negative count that many that may repeat.
fn sample(all: &Pairs, count: i64, seed: u64) -> Result<Pairs> {
    let (mut random, mut pool) = (fastrand::Rng::with_seed(seed), Vec::from_iter(all.iter()));
    let (mut chosen, mut size) = (Vec::new(), 0);
    while (chosen.len() as u64) < count.unsigned_abs() && !pool.is_empty() {
        let place = random.u64(..pool.len() as u64) as usize;
        let (name, value) = if count < 0 { pool[place] } else { pool.swap_remove(place) };
        size += name.len() + value.len() + size_of_val(&(name, value));
        if size > MAX_OUTPUT_BYTES {
            return Err(Reason::TooLarge);
        }
        chosen.push((name, value));
    }
    Ok(chosen.into_iter().collect())
}

/// The sum has no more decimals than its terms, so that 0.1 and 0.2 make 0.3 as they do in Redis,
/// which hides such errors in the extra bits of a `long double`.
fn add(value: f64, amount: f64) -> Result<Blob> {
    let decimals = |term: f64| term.to_string().split_once('.').map_or(0, |(_, rest)| rest.len());
    let decimals = decimals(value).max(decimals(amount)).min(17);
    let sum: f64 = format!("{:.decimals$}", value + amount).parse().expect("a printed number");
    // Adding zero turns -0 into 0.
    sum.is_finite().then(|| (sum + 0.0).to_string().as_str().into()).ok_or(Reason::Overflow)
}
