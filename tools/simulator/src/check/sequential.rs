//! What each step means when nothing else is going on. It shares no code with the shards.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob,
    step::{Op, Output, Reason, Test, UnixMillis},
};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Value {
    #[default]
    Missing,
    String(Blob),
    Hash(BTreeMap<Blob, Blob>),
    Set(BTreeSet<Blob>),
    SortedSet(super::sorted_sets::Scores),
    List(super::lists::Positions),
    Expiring(Box<Value>, UnixMillis),
}

impl Value {
    /// Without its expiry.
    pub fn bare(&self) -> &Value {
        if let Value::Expiring(value, _) = self { value } else { self }
    }

    /// The steps of a `TXN`, on a value that has been parted from its expiry.
    pub fn apply_plain(&mut self, op: &Op) -> Result<Output, Reason> {
        let field = op.field();
        let truth = |holds| Output::Integer(i64::from(holds));
        let text = |text: Option<&Blob>| text.cloned().map_or(Output::Nil, Output::String);
        Ok(match op {
            Op::ReadOp(_)
            | Op::Keyspace(_)
            | Op::WriteOp { .. }
            | Op::Collection(_)
            | Op::Script(_) => {
                unreachable!("these are not plain")
            }
            Op::Watch { .. } | Op::Unchanged { .. } | Op::Reserve(_) => Output::Nil,
            Op::Guard { test, .. } if self.passes(field, test)? => Output::Nil,
            Op::Guard { .. } => return Err(Reason::Guard),
            Op::Get { .. } => text(self.get(field)?),
            Op::GetIfString => text(self.get(None).unwrap_or(None)),
            Op::Exists { .. } => truth(self.exists(field)?),
            Op::Count => Output::Integer(self.fields()?.count() as i64),
            Op::Fields => {
                Output::Fields(self.fields()?.map(|(name, value)| (&**name, &**value)).collect())
            }
            Op::Set { value, .. } => {
                let existed = self.exists(field)?;
                self.put(field, Some(value.clone()));
                truth(!existed)
            }
            Op::Delete { .. } => {
                let existed = self.exists(field)?;
                self.put(field, None);
                truth(existed)
            }
            Op::Add { amount, .. } => {
                let sum = self.integer(field)?.checked_add(*amount).ok_or(Reason::Overflow)?;
                self.put(field, Some(sum.into()));
                Output::Integer(sum)
            }
        })
    }

    fn passes(&self, field: Option<&Blob>, test: &Test) -> Result<bool, Reason> {
        Ok(match test {
            Test::Exists => self.exists(field)?,
            Test::Absent => !self.exists(field)?,
            Test::Equal(text) => self.get(field)? == Some(text),
            Test::NotEqual(text) => self.get(field)? != Some(text),
            Test::Less(bound) => self.integer(field)? < *bound,
            Test::AtMost(bound) => self.integer(field)? <= *bound,
            Test::Greater(bound) => self.integer(field)? > *bound,
            Test::AtLeast(bound) => self.integer(field)? >= *bound,
        })
    }

    fn get(&self, field: Option<&Blob>) -> Result<Option<&Blob>, Reason> {
        match (self, field) {
            (Value::Missing, _) => Ok(None),
            (Value::String(text), None) => Ok(Some(text)),
            (Value::Hash(fields), Some(field)) => Ok(fields.get(field)),
            _ => Err(Reason::WrongType),
        }
    }

    fn exists(&self, field: Option<&Blob>) -> Result<bool, Reason> {
        match field {
            None => Ok(*self != Value::Missing),
            Some(_) => Ok(self.get(field)?.is_some()),
        }
    }

    fn integer(&self, field: Option<&Blob>) -> Result<i64, Reason> {
        self.get(field)?
            .map_or(Ok(0), |text| tallyport_model::integer(text).ok_or(Reason::NotInteger))
    }

    fn fields(&self) -> Result<impl Iterator<Item = (&Blob, &Blob)>, Reason> {
        let fields = match self {
            Value::Missing => None,
            Value::Hash(fields) => Some(fields),
            _ => return Err(Reason::WrongType),
        };
        Ok(fields.into_iter().flatten())
    }

    fn put(&mut self, field: Option<&Blob>, text: Option<Blob>) {
        let Some(field) = field else {
            *self = text.map_or(Value::Missing, Value::String);
            return;
        };
        let mut fields = match std::mem::take(self) {
            Value::Hash(fields) => fields,
            _ => BTreeMap::new(),
        };
        match text {
            Some(text) => fields.insert(field.clone(), text),
            None => fields.remove(field),
        };
        if !fields.is_empty() {
            *self = Value::Hash(fields);
        }
    }
}
