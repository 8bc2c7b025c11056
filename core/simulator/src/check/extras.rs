//! What sets, expiry times and edits mean when nothing else is going on.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    step::{Edit, Kind, Lifetime, Look, Op, Output, Reason, UnixMillis},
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
            Op::Look(look) => self.look(look, expires),
            Op::Edit { field, edit } => self.edit(field, edit, &mut expires),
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

    fn look(&mut self, look: &Look, expires: Option<UnixMillis>) -> Result<Output, Reason> {
        Ok(match (look, &*self) {
            (Look::Kind, Value::Missing) => Output::Integer(Kind::Missing as i64),
            (Look::Kind, Value::Text(_)) => Output::Integer(Kind::Text as i64),
            (Look::Kind, Value::Hash(_)) => Output::Integer(Kind::Hash as i64),
            (Look::Kind, _) => Output::Integer(Kind::Set as i64),
            (Look::Expiry, Value::Missing) => Output::Integer(-2),
            (Look::Expiry, _) => Output::Integer(expires.unwrap_or(-1)),
            (Look::Contents, Value::Missing | Value::Text(_)) => {
                self.apply_plain(&Op::GetIfText)?
            }
            (Look::Contents, Value::Hash(_)) => self.apply_plain(&Op::Fields)?,
            (Look::Contents | Look::Members, _) => {
                Output::Fields(self.members()?.iter().map(|member| (&**member, &[][..])).collect())
            }
            (Look::Cardinality, _) => Output::Integer(self.members()?.len() as i64),
            (Look::IsMember(member), _) => Output::Integer(self.members()?.contains(member).into()),
            _ => panic!("the workload never asks for {look:?}"),
        })
    }

    fn edit(
        &mut self,
        field: &Option<Blob>,
        edit: &Edit,
        expires: &mut Option<UnixMillis>,
    ) -> Result<Output, Reason> {
        let field = field.clone();
        let (done, lifetime) = match edit {
            Edit::Store { value, if_exists, lifetime } => {
                let exists = self.apply_plain(&Op::Exists { field: field.clone() })?;
                let done = *if_exists != Some(exists == Output::Integer(0));
                if done {
                    self.apply_plain(&Op::Set { field, value: value.clone() })?;
                }
                (done, *lifetime)
            }
            Edit::Splice { offset: None, text } => {
                let longer = match self.apply_plain(&Op::Get { field })? {
                    Output::Text(old) => [&*old, text].concat(),
                    _ => text.to_vec(),
                };
                *self = Value::Text(Blob::new(&longer));
                return Ok(Output::Integer(longer.len() as i64));
            }
            Edit::Insert(member) | Edit::Remove(member) => {
                let mut members = match self {
                    Value::Set(members) => std::mem::take(members),
                    _ => self.members()?,
                };
                let done = match edit {
                    Edit::Insert(_) => members.insert(member.clone()),
                    _ => members.remove(member),
                };
                *self = if members.is_empty() { Value::Missing } else { Value::Set(members) };
                (done, Lifetime::Unchanged)
            }
            Edit::Expire { lifetime, only } => {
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
            _ => panic!("the workload never asks for {edit:?}"),
        };
        match lifetime {
            Lifetime::Forever if done => *expires = None,
            Lifetime::Until(at) if done => *expires = Some(at),
            Lifetime::Over(_) if done => *self = Value::Missing,
            _ => {}
        }
        Ok(Output::Integer(done.into()))
    }

    fn members(&self) -> Result<BTreeSet<Blob>, Reason> {
        match self {
            Value::Missing => Ok(BTreeSet::new()),
            Value::Set(members) => Ok(members.clone()),
            _ => Err(Reason::WrongType),
        }
    }
}
