//! What sets, expiry times and edits mean when nothing else is going on.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    collections::{List, OrderedKind, SortedSet},
    step::{
        Kind, Lifetime, MAX_VALUE_BYTES, Op, Output, ReadOp, Reason, ScriptOp, UnixMillis, WriteOp,
    },
};

use super::sequential::Value;

impl Value {
    /// Watches depend on history, so they pass here and are judged by the caller.
    pub fn apply(&mut self, op: &Op) -> Result<Output, Reason> {
        let mut expires = self.expires();
        if let Value::Expiring(value, _) = self {
            *self = std::mem::take(value);
        }
        let output = match op {
            Op::Script(op) => match &**op {
                ScriptOp::Reply(reply) => Ok(Output::Reply(reply.clone())),
                ScriptOp::Stop(_) => Err(Reason::Error),
                // Whether a script saw the truth is judged by replaying its statement.
                _ => Ok(Output::Nil),
            },
            Op::ReadOp(look) => self.look(look, expires),
            Op::WriteOp { field, edit } => self.edit(field, edit, &mut expires),
            _ if let Some(step) = SortedSet::step(op) => self.apply_to_scores(step),
            _ if let Some(step) = List::step(op) => self.apply_to_list(step),
            _ => self.apply_plain(op),
        };
        let is_replaced = matches!(op, Op::Set { field: None, .. });
        if let Some(at) = expires.filter(|_| *self != Value::Missing && !is_replaced) {
            *self = Value::Expiring(Box::new(std::mem::take(self)), at);
        }
        output
    }

    pub fn expires(&self) -> Option<UnixMillis> {
        if let Value::Expiring(_, at) = self { Some(*at) } else { None }
    }

    fn look(&mut self, look: &ReadOp, expires: Option<UnixMillis>) -> Result<Output, Reason> {
        Ok(match (look, &*self) {
            (ReadOp::Kind, Value::Missing) => Output::Integer(Kind::Missing as i64),
            (ReadOp::Kind, Value::String(_)) => Output::Integer(Kind::String as i64),
            (ReadOp::Kind, Value::Hash(_)) => Output::Integer(Kind::Hash as i64),
            (ReadOp::Kind, Value::SortedSet(_)) => Output::Integer(SortedSet::KIND.type_code()),
            (ReadOp::Kind, Value::List(_)) => Output::Integer(List::KIND.type_code()),
            (ReadOp::Kind, _) => Output::Integer(Kind::Set as i64),
            (ReadOp::Expiry, Value::Missing) => Output::Integer(-2),
            (ReadOp::Expiry, _) => Output::Integer(expires.unwrap_or(-1)),
            (ReadOp::Contents, Value::Missing | Value::String(_)) => {
                self.apply_plain(&Op::GetIfString)?
            }
            (ReadOp::Contents, Value::Hash(_)) => self.apply_plain(&Op::Fields)?,
            (ReadOp::Contents | ReadOp::Members, _) => {
                Output::Fields(self.members()?.iter().map(|member| (&**member, &[][..])).collect())
            }
            (ReadOp::Cardinality, _) => Output::Integer(self.members()?.len() as i64),
            (ReadOp::IsMember(member), _) => {
                Output::Integer(self.members()?.contains(member).into())
            }
            (ReadOp::MemberGuard { member, exists }, _) => {
                let holds = self.members()?.contains(member) == *exists;
                holds.then_some(Output::Nil).ok_or(Reason::Guard)?
            }
            (ReadOp::Length, _) => Output::Integer(self.bytes()?.len() as i64),
            (&ReadOp::Substring { first, last }, _) => {
                let within = self.bytes()?.into_iter().take(last as usize + 1).skip(first as usize);
                Output::String(Blob::new(&Vec::from_iter(within)))
            }
            _ => panic!("the workload never asks for {look:?}"),
        })
    }

    fn edit(
        &mut self,
        field: &Option<Blob>,
        edit: &WriteOp,
        expires: &mut Option<UnixMillis>,
    ) -> Result<Output, Reason> {
        let field = field.clone();
        let (done, lifetime) = match edit {
            WriteOp::Store { value, if_exists, lifetime } => {
                let exists = self.apply_plain(&Op::Exists { field: field.clone() })?;
                let done = *if_exists != Some(exists == Output::Integer(0));
                if done {
                    self.apply_plain(&Op::Set { field, value: value.clone() })?;
                }
                (done, *lifetime)
            }
            WriteOp::Splice { offset, text } => {
                let mut bytes = self.bytes()?;
                let start = offset.map_or(bytes.len(), |offset| offset as usize);
                bytes.resize(bytes.len().max(start + text.len()), 0);
                bytes[start..start + text.len()].copy_from_slice(text);
                if bytes.len() > MAX_VALUE_BYTES {
                    return Err(Reason::TooLong);
                }
                *self = Value::String(Blob::new(&bytes));
                return Ok(Output::Integer(bytes.len() as i64));
            }
            WriteOp::SetBit { offset, bit } => {
                let (mut bytes, place) = (self.bytes()?, *offset as usize / 8);
                bytes.resize(bytes.len().max(place + 1), 0);
                let shift = 7 - offset % 8;
                let was = bytes[place] >> shift & 1;
                bytes[place] ^= (was ^ u8::from(*bit)) << shift;
                *self = Value::String(Blob::new(&bytes));
                return Ok(Output::Integer(was.into()));
            }
            WriteOp::AddFloat { .. } => panic!("the workload never sends {edit:?}"),
            // The workload adds only quarters, so every sum is exact.
            WriteOp::AddLongDouble { amount } => {
                let old = match self.apply_plain(&Op::Get { field: field.clone() })? {
                    Output::String(text) => String::from_utf8_lossy(&text).parse(),
                    _ => Ok(0.0),
                };
                let amount: f64 = String::from_utf8_lossy(amount).parse().expect("it is a quarter");
                let sum: f64 = old.map_err(|_| Reason::NotFloat)? + amount;
                let value = Blob::from(sum.to_string().as_str());
                self.apply_plain(&Op::Set { field, value: value.clone() })?;
                return Ok(Output::String(value));
            }
            WriteOp::Insert(member) | WriteOp::Remove(member) => {
                let mut members = match self {
                    Value::Set(members) => std::mem::take(members),
                    _ => self.members()?,
                };
                let done = match edit {
                    WriteOp::Insert(_) => members.insert(member.clone()),
                    _ => members.remove(member),
                };
                *self = if members.is_empty() { Value::Missing } else { Value::Set(members) };
                (done, Lifetime::Unchanged)
            }
            // What a pop takes is known only once it has committed. Here it can only fail.
            WriteOp::Pop { .. } | WriteOp::Draw { .. } => {
                return self.members().map(|_| Output::Nil);
            }
            WriteOp::Expire { lifetime, only } => {
                let new = match lifetime {
                    Lifetime::Until(at) | Lifetime::Over(at) => Some(*at),
                    _ => None,
                };
                let is_ordered = match (only.later, new, *expires) {
                    (None, ..) => true,
                    (Some(true), Some(new), Some(old)) => new > old,
                    (Some(false), Some(new), Some(old)) => new < old,
                    (Some(later), ..) => !later,
                };
                let is_wanted = only.expiring != Some(expires.is_none());
                (*self != Value::Missing && is_ordered && is_wanted, *lifetime)
            }
        };
        match lifetime {
            Lifetime::Forever if done => *expires = None,
            Lifetime::Until(at) if done => *expires = Some(at),
            Lifetime::Over(_) if done => *self = Value::Missing,
            _ => {}
        }
        Ok(Output::Integer(done.into()))
    }

    fn bytes(&self) -> Result<Vec<u8>, Reason> {
        match self {
            Value::Missing => Ok(Vec::new()),
            Value::String(text) => Ok(text.to_vec()),
            _ => Err(Reason::WrongType),
        }
    }

    fn members(&self) -> Result<BTreeSet<Blob>, Reason> {
        match self {
            Value::Missing => Ok(BTreeSet::new()),
            Value::Set(members) => Ok(members.clone()),
            _ => Err(Reason::WrongType),
        }
    }
}
