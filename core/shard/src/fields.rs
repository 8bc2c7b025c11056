//! The fields of one hash that are in memory.
//!
//! A small hash is one buffer, already in the form in which it is sent: reading all of it costs
//! nothing, and it takes a third of the room. A large one, or one that is only partly loaded, is a
//! tree, so that changing a field costs the same however many there are.

use std::collections::BTreeMap;

use tallyport_model::{Blob, step::Pairs};

/// Beyond either of these, searching and rewriting a buffer costs more than a tree does.
const MAX_PACKED_FIELDS: usize = 128;
const MAX_PACKED_BYTES: usize = 8 << 10;
/// Roughly what a field of a tree costs besides its bytes, half-empty nodes included.
const FIELD_OVERHEAD: usize = 136;
/// A tree with no more fields than this is not worth thinning.
const WORTH_SHEDDING: usize = 1024;

#[derive(Default)]
pub enum Fields {
    #[default]
    Unknown,
    /// All of them.
    Packed(Pairs),
    Tree(Box<Tree>),
}

#[derive(Default)]
pub struct Tree {
    fields: BTreeMap<Blob, Field>,
    /// Whether a field that is not in `fields` is known not to exist.
    complete: bool,
    /// In the names and values alone.
    bytes: usize,
}

struct Field {
    value: Option<Blob>,
    written_in: u64,
}

impl Fields {
    pub fn none() -> Fields {
        Fields::Packed(Pairs::default())
    }

    pub fn is_complete(&self) -> bool {
        match self {
            Fields::Unknown => false,
            Fields::Packed(_) => true,
            Fields::Tree(tree) => tree.complete,
        }
    }

    /// Whether the field's value, or its absence, is in memory.
    pub fn knows(&self, name: &[u8]) -> bool {
        self.is_complete() || matches!(self, Fields::Tree(tree) if tree.fields.contains_key(name))
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        match self {
            Fields::Unknown => None,
            Fields::Packed(pairs) => pairs.get(name),
            Fields::Tree(tree) => tree.fields.get(name)?.value.as_deref(),
        }
    }

    pub fn all(&self) -> Pairs {
        match self {
            Fields::Packed(pairs) => pairs.clone(),
            Fields::Tree(tree) if tree.complete => tree.pairs().collect(),
            _ => panic!("a hash is loaded before all of it is read"),
        }
    }

    /// About the size of [`Fields::all`], without making it.
    pub fn size(&self) -> usize {
        match self {
            Fields::Unknown => 0,
            Fields::Packed(pairs) => pairs.size(),
            Fields::Tree(tree) => tree.bytes + 2 * tree.fields.len(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Fields::Tree(tree) => tree.bytes + FIELD_OVERHEAD * tree.fields.len(),
            _ => self.size(),
        }
    }

    /// `written_in` is the batch that holds the change, or 0 if the engine has it.
    pub fn set(&mut self, name: Blob, value: Option<Blob>, written_in: u64) {
        match self {
            Fields::Unknown => *self = Fields::Tree(Box::default()),
            Fields::Packed(pairs) => {
                let growth = value.as_ref().map(|value| name.len() + value.len());
                if growth.is_none_or(|bytes| is_small(pairs.len() + 1, pairs.size() + bytes)) {
                    return *pairs = pairs.with(&name, value.as_deref());
                }
                // Any of them may be as new as this one.
                let mut tree = Tree { complete: true, ..Tree::default() };
                for (name, value) in pairs.iter() {
                    tree.set(name.into(), Some(value.into()), written_in);
                }
                *self = Fields::Tree(Box::new(tree));
            }
            Fields::Tree(_) => {}
        }
        if let Fields::Tree(tree) = self {
            tree.set(name, value, written_in);
        }
    }

    /// Every field that exists is now in memory.
    pub fn mark_complete(&mut self) {
        match self {
            Fields::Unknown => *self = Fields::none(),
            Fields::Packed(_) => {}
            Fields::Tree(tree) => {
                tree.complete = true;
                tree.remove(|field| field.value.is_none());
                if is_small(tree.fields.len(), tree.bytes) {
                    *self = Fields::Packed(tree.pairs().collect());
                }
            }
        }
    }

    /// Lets go of those of a large hash's fields that the engine has.
    pub fn shed(&mut self, stored: u64) {
        if let Fields::Tree(tree) = self
            && tree.fields.len() > WORTH_SHEDDING
        {
            tree.complete = false;
            tree.remove(|field| field.written_in <= stored);
        }
    }
}

impl Tree {
    fn pairs(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.fields.iter().filter_map(|(name, field)| Some((&**name, field.value.as_deref()?)))
    }

    fn set(&mut self, name: Blob, value: Option<Blob>, written_in: u64) {
        let old = if value.is_none() && self.complete {
            self.fields.remove(&name)
        } else {
            self.bytes += weigh(&name, value.as_ref());
            self.fields.insert(name.clone(), Field { value, written_in })
        };
        self.bytes -= old.map_or(0, |old| weigh(&name, old.value.as_ref()));
    }

    fn remove(&mut self, unwanted: impl Fn(&Field) -> bool) {
        for (name, field) in self.fields.extract_if(.., |_, field| unwanted(field)) {
            self.bytes -= weigh(&name, field.value.as_ref());
        }
    }
}

fn is_small(fields: usize, bytes: usize) -> bool {
    fields <= MAX_PACKED_FIELDS && bytes <= MAX_PACKED_BYTES
}

fn weigh(name: &Blob, value: Option<&Blob>) -> usize {
    name.len() + value.map_or(0, |value| value.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_holds_the_same_whether_packed_or_not() {
        for (seed, names, longest) in [(1, 20, 300), (2, 400, 8), (3, 60, 1000)] {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut fields, mut model) = (Fields::none(), BTreeMap::new());
            for _ in 0..3000 {
                let name = Blob::from(random.i64(0..names));
                let value = random.bool().then(|| Blob::new(&vec![7; random.usize(..longest)]));
                fields.set(name.clone(), value.clone(), 1);
                assert_eq!(fields.get(&name), value.as_deref());
                match value {
                    Some(value) => model.insert(name, value),
                    None => model.remove(&name),
                };
                if random.u8(..50) == 0 {
                    fields.mark_complete();
                }
                let expected = model.iter().map(|(name, value)| (&**name, &**value)).collect();
                assert_eq!(fields.all(), expected);
            }
            assert_eq!(matches!(fields, Fields::Packed(_)), seed == 1);
        }
    }
}
