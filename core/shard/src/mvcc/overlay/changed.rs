//! The fields that an overlay sets or removes, in the order of their rows.
//!
//! Most transactions change one field of a key, or a few. A tree would allocate a large node for them.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tallyport_model::Blob;

use crate::{limits::changed::MAX_LISTED, mvcc::fields::Name, row_keys::FieldKey};

type Change = (FieldKey, Option<Blob>);

#[derive(Clone)]
pub enum ChangedFields {
    Few(SmallVec<[Change; 1]>),
    Many(BTreeMap<FieldKey, Option<Blob>>),
}

impl Default for ChangedFields {
    #[inline]
    fn default() -> ChangedFields {
        ChangedFields::Few(SmallVec::new())
    }
}

impl ChangedFields {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            ChangedFields::Few(few) => few.len(),
            ChangedFields::Many(many) => many.len(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, field: &FieldKey) -> Option<&Option<Blob>> {
        match self {
            ChangedFields::Few(few) => few.iter().find(|it| it.0 == *field).map(|it| &it.1),
            ChangedFields::Many(many) => many.get(field),
        }
    }

    /// As [`ChangedFields::get`], for a field of a hash or a member of a set.
    #[inline]
    pub fn get_named(&self, name: Name) -> Option<&Option<Blob>> {
        let is_it = |it: &&Change| it.0.place == u64::from(name.place) && *it.0.name == *name.bytes;
        match self {
            ChangedFields::Few(few) => few.iter().find(is_it).map(|it| &it.1),
            ChangedFields::Many(_) => self.get(&FieldKey::new(name.place, name.bytes.into())),
        }
    }

    #[inline]
    pub fn insert(&mut self, field: FieldKey, value: Option<Blob>) {
        match self {
            ChangedFields::Few(few) if few.is_empty() => {
                *few = SmallVec::from_buf([(field, value)])
            }
            _ => self.insert_among_others(field, value),
        }
    }

    #[inline(never)]
    fn insert_among_others(&mut self, field: FieldKey, value: Option<Blob>) {
        match self {
            ChangedFields::Few(few) => match few.binary_search_by(|it| it.0.cmp(&field)) {
                Ok(place) => few[place].1 = value,
                Err(place) if few.len() < MAX_LISTED.get() => few.insert(place, (field, value)),
                Err(_) => *self = few.drain(..).chain([(field, value)]).collect(),
            },
            ChangedFields::Many(many) => drop(many.insert(field, value)),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&FieldKey, &Option<Blob>)> {
        let (few, many) = self.parts();
        few.iter().map(|(field, value)| (field, value)).chain(many.into_iter().flatten())
    }

    /// Those from this field on.
    pub fn starting_at<'a>(
        &'a self,
        from: &FieldKey,
    ) -> impl Iterator<Item = (&'a FieldKey, &'a Option<Blob>)> + use<'a> {
        let (few, many) = self.parts();
        let few = few[few.partition_point(|it| it.0 < *from)..].iter();
        let many = many.map(|many| many.range(from..));
        few.map(|(field, value)| (field, value)).chain(many.into_iter().flatten())
    }

    /// Calls `each` with every change in turn. Unlike an iterator, it keeps the tree's code out of line.
    #[inline(always)]
    pub fn for_each(&self, mut each: impl FnMut(&FieldKey, Option<&Blob>)) {
        #[inline(never)]
        fn of_many(all: &ChangedFields, each: &mut dyn FnMut(&FieldKey, Option<&Blob>)) {
            all.iter().for_each(|(field, value)| each(field, value.as_ref()));
        }
        match self {
            ChangedFields::Few(few) => few.iter().for_each(|it| each(&it.0, it.1.as_ref())),
            ChangedFields::Many(_) => of_many(self, &mut each),
        }
    }

    #[inline]
    fn parts(&self) -> (&[Change], Option<&BTreeMap<FieldKey, Option<Blob>>>) {
        match self {
            ChangedFields::Few(few) => (few, None),
            ChangedFields::Many(many) => (&[], Some(many)),
        }
    }
}

impl FromIterator<Change> for ChangedFields {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> ChangedFields {
        ChangedFields::Many(changes.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_those_of_a_tree_however_many_there_are() {
        let mut random = fastrand::Rng::with_seed(1);
        let field = |name: i64| FieldKey::of(name.into());
        let (mut changed, mut model) = (ChangedFields::default(), BTreeMap::new());
        for round in 0..200 {
            let (name, value) = (random.i64(0..=round / 5), random.bool().then(|| round.into()));
            changed.insert(field(name), value.clone());
            model.insert(field(name), value);
            assert!(changed.iter().eq(&model) && changed.len() == model.len());
            for wanted in (0..45).map(field) {
                assert_eq!(changed.get(&wanted), model.get(&wanted));
                assert_eq!(changed.get_named(Name::of(&wanted.name)), model.get(&wanted));
                assert!(changed.starting_at(&wanted).eq(model.range(&wanted..)));
            }
        }
        assert!(matches!(changed, ChangedFields::Many(_)));
    }
}
