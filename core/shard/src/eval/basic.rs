//! What the basic operations mean: those that a flat step holds inline, and of which a trade is made.
//!
//! They are written once, on borrowed operands. A read batch runs them on a bare key, a
//! [draft](super::plan::Draft) on overlays, and a [plan](super::plan) through [`Overlay::run`].

use tallyport_model::{
    Blob,
    collections::CollectionKind,
    integer,
    step::{OpRef, OutputRef, Reason, TestRef},
};

use super::bounds::bounds_of;
use crate::{
    mvcc::{
        fields::Name,
        header::{Growth, Value},
        key::Key,
        overlay::{Overlay, UNLOADED_STRING},
    },
    row_keys::FieldKey,
};

/// A key as a step sees it.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub key: &'a Key,
    pub overlay: Option<&'a Overlay>,
}

impl<'a> View<'a> {
    /// Runs an operation that changes nothing. There is no output if it lists fields that must first be
    /// [packed](Overlay::pairs).
    #[inline(always)]
    pub fn look(self, op: OpRef) -> Result<Option<OutputRef<'a>>, Reason> {
        let text = |value: Option<&'a [u8]>| value.map_or(OutputRef::Nil, OutputRef::String);
        Ok(Some(match op {
            OpRef::Guard { field, test } => match self.passes(self.field(field)?, test)? {
                true => OutputRef::Nil,
                false => return Err(Reason::Guard),
            },
            OpRef::Get { field } => text(self.get(self.field(field)?)?),
            OpRef::GetIfString => text(self.get(None).unwrap_or(None)),
            OpRef::Exists { field } => OutputRef::Integer(self.exists(self.field(field)?)?.into()),
            OpRef::Count => OutputRef::Integer(self.hash_size()? as i64),
            OpRef::Fields => {
                self.hash_size()?;
                let is_changed = |it: &Overlay| !it.fields.is_empty() || it.deletes_all_fields;
                let packed =
                    self.key.fields.packed().filter(|_| !self.overlay.is_some_and(is_changed));
                return Ok(packed.map(|it| OutputRef::Fields(it.pairs())));
            }
            _ => unreachable!("the step only reads, and is inline"),
        }))
    }

    /// The string, or a field of a hash or a set.
    #[inline(always)]
    pub fn get(self, field: Option<Name>) -> Result<Option<&'a [u8]>, Reason> {
        match (self.value(), field) {
            (Value::Missing, _) => Ok(None),
            (Value::String(text), None) => {
                Ok(Some(self.overlay.and_then(Overlay::edited).unwrap_or(text)))
            }
            (Value::LongString { .. }, None) => panic!("{UNLOADED_STRING}"),
            (Value::Hash { .. }, Some(name)) => Ok(self.get_field(name)),
            _ => Err(Reason::WrongType),
        }
    }

    #[inline(never)]
    fn get_field(self, name: Name) -> Option<&'a [u8]> {
        match self.overlay {
            Some(overlay) if let Some(changed) = overlay.fields.get_named(name) => {
                changed.as_deref()
            }
            Some(overlay) if overlay.deletes_all_fields => None,
            _ => self.key.fields.get_named(name),
        }
    }

    #[inline(always)]
    pub fn exists(self, field: Option<Name>) -> Result<bool, Reason> {
        match field {
            None => Ok(!matches!(self.value(), Value::Missing)),
            Some(_) => Ok(self.get(field)?.is_some()),
        }
    }

    #[inline(always)]
    fn passes(self, field: Option<Name>, test: TestRef) -> Result<bool, Reason> {
        let (least, most) = match test {
            TestRef::Exists | TestRef::Absent => {
                return Ok(self.exists(field)? == matches!(test, TestRef::Exists));
            }
            TestRef::Equal(bytes) | TestRef::NotEqual(bytes) => {
                return Ok((self.get(field)? == Some(bytes)) == matches!(test, TestRef::Equal(_)));
            }
            _ => bounds_of(test).expect("it compares integers"),
        };
        Ok((least..=most).contains(&self.integer(field)?.into()))
    }

    /// The integer in the string or the field, which is 0 if that is missing.
    #[inline(never)]
    pub fn integer(self, field: Option<Name>) -> Result<i64, Reason> {
        self.get(field)?.map_or(Ok(0), |text| integer(text).ok_or(Reason::NotInteger))
    }

    #[inline(always)]
    fn hash_size(self) -> Result<u64, Reason> {
        self.expect_hash()?;
        self.value().count()
    }

    /// Only a hash has fields.
    #[inline(always)]
    pub fn field<'b>(self, field: Option<&'b [u8]>) -> Result<Option<Name<'b>>, Reason> {
        field.map(|name| self.expect_hash().map(|()| Name::of(name))).transpose()
    }

    #[inline(always)]
    fn expect_hash(self) -> Result<(), Reason> {
        let kind = self.overlay.map_or(self.key.meta.kind, |it| it.meta.kind);
        if kind == CollectionKind::HASH { Ok(()) } else { Err(Reason::WrongType) }
    }

    #[inline(always)]
    fn value(self) -> &'a Value {
        self.overlay.map_or(&self.key.value, |it| &it.value)
    }
}

/// The writes. Each returns the integer that is its output.
impl Overlay {
    #[inline(always)]
    pub fn view<'a>(&'a self, key: &'a Key) -> View<'a> {
        View { key, overlay: Some(self) }
    }

    /// `Set` with a value, and `Delete` without.
    #[inline(never)]
    pub fn put(
        &mut self,
        key: &Key,
        field: Option<&[u8]>,
        value: Option<Blob>,
    ) -> Result<i64, Reason> {
        let (view, is_set) = (self.view(key), value.is_some());
        let existed = match view.field(field)? {
            Some(name) => self.put_field(key, name, value)?,
            None => {
                let existed = view.exists(None)?;
                match value {
                    Some(value) => self.replace(key, None, value),
                    // Even so, none of a large hash's fields may be looked for afterwards.
                    None if existed || self.huge => self.set(key, None, None),
                    None => {}
                }
                existed
            }
        };
        Ok((existed != is_set).into())
    }

    /// One search of the hash tells both whether the field was there and how much it took.
    #[inline(always)]
    fn put_field(&mut self, key: &Key, name: Name, value: Option<Blob>) -> Result<bool, Reason> {
        let was = self.view(key).get(Some(name))?;
        let (existed, growth) = (was.is_some(), Growth::of(name.bytes, was, value.as_deref()));
        if existed || value.is_some() {
            self.grow_by_row(growth, FieldKey::new(name.place, name.bytes.into()), value);
        }
        Ok(existed)
    }

    #[inline(never)]
    pub fn add_integer(
        &mut self,
        key: &Key,
        field: Option<&[u8]>,
        amount: i64,
    ) -> Result<i64, Reason> {
        let view = self.view(key);
        let name = view.field(field)?;
        let sum = view.integer(name)?.checked_add(amount).ok_or(Reason::Overflow)?;
        match name {
            Some(name) => drop(self.put_field(key, name, Some(sum.into()))?),
            None => {
                self.added = self.added.wrapping_add(amount);
                self.set(key, None, Some(sum.into()))
            }
        }
        Ok(sum)
    }
}
