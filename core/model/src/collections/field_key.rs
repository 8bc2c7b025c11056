//! Where one of a collection's rows lies among the others.

use crate::{Blob, step};

/// A field's place and name. Fields are in the order of their places, and within one place in the
/// byte order of their names.
///
/// In a hash or a set, the place is a hash of the name. That lets a number stand for a position in a
/// scan, and a random number for a random member. A kind that needs ranges gives many fields one place.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FieldKey {
    /// Below [`FieldKey::END`], unless it stands for the end of all fields.
    pub place: u64,
    /// The rest of the row's name.
    pub name: Blob,
}

impl FieldKey {
    /// Every field's place is below this.
    pub const END: u64 = 1 << 32;

    /// The field of a hash, or the member of a set, that has this name.
    #[inline]
    pub fn of(name: Blob) -> FieldKey {
        FieldKey { place: step::place(&name).into(), name }
    }

    /// The field that has this name at this place.
    #[inline]
    pub fn new(place: u32, name: Blob) -> FieldKey {
        FieldKey { place: place.into(), name }
    }

    /// What comes before every field at this place.
    pub fn at(place: u64) -> FieldKey {
        FieldKey { place, name: Blob::default() }
    }

    /// What comes just after it.
    pub fn successor(&self) -> FieldKey {
        FieldKey { place: self.place, name: Blob::new(&[&self.name[..], &[0]].concat()) }
    }

    /// Whether its name alone tells its place, as in a hash.
    #[inline]
    pub fn is_hashed(&self) -> bool {
        self.place == u64::from(step::place(&self.name))
    }

    /// Its place as its row's name has it, just before [`FieldKey::name`].
    #[inline]
    pub fn place_bytes(&self) -> [u8; 4] {
        (self.place as u32).to_be_bytes()
    }

    /// Reads a [place](FieldKey::place_bytes) that is followed by a name.
    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<FieldKey> {
        let (place, name) = bytes.split_first_chunk()?;
        Some(FieldKey::new(u32::from_be_bytes(*place), name.into()))
    }
}
