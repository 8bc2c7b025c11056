//! What each step means. A draft is a key with changes laid over it: a transaction's own writes,
//! or the undoing of commits that are newer than a snapshot.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, integer,
    step::{Op, Output, Pairs, Reason, Test},
    work::Work,
};

use crate::{
    head::{Traits, Value},
    history::Undo,
    key::Key,
};

/// The most that one shard returns for one request, so that the reply fits in a message.
pub const MAX_OUTPUT_BYTES: usize = 32 << 20;

pub struct Draft {
    pub value: Value,
    pub traits: Traits,
    pub fields: BTreeMap<Blob, Option<Blob>>,
    pub written: bool,
    /// Whether the key is a hash too large to delete field by field, and whether it has been
    /// deleted: then none of its fields shows through.
    pub vast: bool,
    pub razed: bool,
}

impl Draft {
    pub fn of(key: &Key) -> Draft {
        Draft {
            value: key.value.clone(),
            traits: key.traits,
            fields: BTreeMap::new(),
            written: false,
            vast: false,
            razed: false,
        }
    }

    pub fn run(&mut self, key: &Key, op: &Op) -> Result<Output, Reason> {
        Work::Step.count();
        let field = op.field();
        if self.traits.is_set && (field.is_some() || matches!(op, Op::Count | Op::Fields)) {
            return Err(Reason::WrongType);
        }
        let flag = |set: bool| Output::Integer(set.into());
        let text = |value: Option<Blob>| value.map_or(Output::Nil, Output::Text);
        Ok(match op {
            Op::Guard { test, .. } if self.passes(key, field, test)? => Output::Nil,
            Op::Guard { .. } => return Err(Reason::Guard),
            Op::Watch { since } | Op::Unchanged { since } if key.version <= *since => Output::Nil,
            Op::Unchanged { .. } => return Err(Reason::Outdated),
            Op::Watch { .. } => return Err(Reason::Watch),
            Op::Get { field: Some(_) } => text(self.get(key, field)?.map(Blob::new)),
            Op::Get { .. } => text(self.get(key, None)?.and(self.value.text().cloned())),
            Op::GetIfText => text(self.value.text().cloned()),
            Op::Exists { .. } => flag(self.exists(key, field)?),
            Op::Count => Output::Integer(self.count()? as i64),
            Op::Fields => {
                self.count()?;
                Output::Fields(self.pairs(key))
            }
            Op::Set { value, .. } => {
                let existed = self.exists(key, field)?;
                self.replace(key, field, value.clone());
                flag(!existed)
            }
            Op::Delete { .. } => {
                let existed = self.exists(key, field)?;
                if existed {
                    self.set(key, field, None);
                }
                flag(existed)
            }
            Op::Add { amount, .. } => {
                let sum = self.integer(key, field)?.checked_add(*amount).ok_or(Reason::Overflow)?;
                self.set(key, field, Some(sum.into()));
                Output::Integer(sum)
            }
            Op::Look(look) => self.look(key, look)?,
            Op::Edit { edit, .. } => self.edit(key, field, edit)?,
        })
    }

    /// Roughly what committing this would log. Each field's row repeats the key's name.
    pub fn logged_bytes(&self, key: &Key) -> usize {
        let row = |value: Option<&Blob>| 16 + key.name.len() + value.map_or(0, |it| it.len());
        let fields = self.fields.iter().map(|(name, value)| name.len() + row(value.as_ref()));
        row(self.value.text()) + fields.sum::<usize>()
    }

    pub fn undo(&mut self, key: &Key, undo: &Undo) {
        match undo {
            Undo::Text { was } => self.value = was.clone().map_or(Value::Missing, Value::Text),
            Undo::Field { name, was, growth } => {
                self.value = self.value.grown(-i64::from(*growth));
                self.fields.insert(name.clone(), was.clone());
            }
            Undo::Traits { was } => self.traits = *was,
            Undo::Added { field, amount } => {
                // A field that is not loaded is one that this reader did not ask for.
                if let Ok(Some(sum)) = self.get(key, field.as_ref()) {
                    let sum = integer(sum).expect("only integers share adds");
                    self.set(key, field.as_ref(), Some(sum.wrapping_sub(*amount).into()));
                }
            }
        }
    }

    fn passes(&self, key: &Key, field: Option<&Blob>, test: &Test) -> Result<bool, Reason> {
        Ok(match test {
            Test::Exists => self.exists(key, field)?,
            Test::Absent => !self.exists(key, field)?,
            Test::Equal(bytes) => self.get(key, field)? == Some(&**bytes),
            Test::NotEqual(bytes) => self.get(key, field)? != Some(&**bytes),
            Test::Less(bound) => self.integer(key, field)? < *bound,
            Test::AtMost(bound) => self.integer(key, field)? <= *bound,
            Test::Greater(bound) => self.integer(key, field)? > *bound,
            Test::AtLeast(bound) => self.integer(key, field)? >= *bound,
        })
    }

    pub fn get<'a>(
        &'a self,
        key: &'a Key,
        field: Option<&Blob>,
    ) -> Result<Option<&'a [u8]>, Reason> {
        match (&self.value, field) {
            (Value::Missing, _) => Ok(None),
            (Value::Text(text), None) => Ok(Some(text)),
            (Value::Hash { .. }, Some(name)) => {
                let beneath = || key.get(field).filter(|_| !self.razed);
                Ok(self.fields.get(name).map_or_else(beneath, Option::as_deref))
            }
            _ => Err(Reason::WrongType),
        }
    }

    pub fn exists(&self, key: &Key, field: Option<&Blob>) -> Result<bool, Reason> {
        match field {
            None => Ok(self.value != Value::Missing),
            Some(_) => Ok(self.get(key, field)?.is_some()),
        }
    }

    fn integer(&self, key: &Key, field: Option<&Blob>) -> Result<i64, Reason> {
        self.get(key, field)?.map_or(Ok(0), |text| integer(text).ok_or(Reason::NotInteger))
    }

    pub fn count(&self) -> Result<u64, Reason> {
        match self.value {
            Value::Missing => Ok(0),
            Value::Hash { fields } => Ok(fields),
            Value::Text(_) => Err(Reason::WrongType),
        }
    }

    pub fn pairs(&self, key: &Key) -> Pairs {
        let beneath = if self.razed { Pairs::default() } else { key.fields.all() };
        if self.fields.is_empty() {
            return beneath;
        }
        let mut merged: BTreeMap<_, _> = beneath.iter().collect();
        for (name, value) in &self.fields {
            match value {
                Some(value) => merged.insert(name, value),
                None => merged.remove(&**name),
            };
        }
        merged.into_iter().collect()
    }

    /// As [`Draft::set`], but a key starts afresh: it is no set, and does not expire.
    pub fn replace(&mut self, key: &Key, field: Option<&Blob>, value: Blob) {
        self.set(key, field, Some(value));
        if field.is_none() {
            self.traits = Traits::default();
        }
    }

    pub fn set(&mut self, key: &Key, field: Option<&Blob>, value: Option<Blob>) {
        self.written = true;
        if let Some(name) = field {
            let existed = matches!(self.get(key, field), Ok(Some(_)));
            self.value = self.value.grown(i64::from(value.is_some()) - i64::from(existed));
            self.fields.insert(name.clone(), value);
        } else {
            if self.vast {
                (self.razed, self.fields) = (true, BTreeMap::new());
            } else if let Value::Hash { .. } = self.value {
                self.fields =
                    key.fields.all().iter().map(|(name, _)| (name.into(), None)).collect();
            }
            self.value = value.map_or(Value::Missing, Value::Text);
        }
        if let Value::Missing = self.value {
            self.traits = Traits::default();
        }
    }
}
