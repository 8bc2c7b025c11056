//! A table: an array for the keys from 1 on, and a map that keeps all others in order of insertion.

use indexmap::IndexMap;
use tallyport_model::ProcessSeed;

use crate::{
    library::Entry,
    value::{TableId, Value},
};

#[derive(Default)]
pub struct Table<'a> {
    /// It never ends with nil, and the key after its last has no value.
    array: Vec<Value<'a>>,
    /// A removed key stays here with nil, so that a traversal can go on from it.
    map: IndexMap<Value<'a>, Value<'a>, ProcessSeed>,
    /// A library has these instead, and cannot be changed.
    pub library: Option<&'static [Entry]>,
    pub metatable: Option<TableId>,
}

/// The key's place in an array, if it could have one.
#[inline]
fn place_of(key: Value) -> Option<usize> {
    let Value::Number(number) = key else { return None };
    let index = number as u32;
    (f64::from(index) == number).then_some(index as usize)?.checked_sub(1)
}

impl<'a> Table<'a> {
    pub fn of_library(entries: &'static [Entry]) -> Table<'a> {
        Table { library: Some(entries), ..Table::default() }
    }

    /// The values of the keys from 1 to the table's length. Some may be nil.
    #[inline]
    pub fn array(&self) -> &[Value<'a>] {
        &self.array
    }

    /// The key's slot, if the array has one.
    #[inline]
    pub fn array_slot(&mut self, key: Value) -> Option<&mut Value<'a>> {
        self.array.get_mut(place_of(key)?)
    }

    /// About what it has allocated.
    #[inline]
    pub fn memory(&self) -> usize {
        self.array.capacity() * size_of::<Value>() + self.map.capacity() * 3 * size_of::<Value>()
    }

    #[inline]
    pub fn get(&self, key: Value<'a>) -> Value<'a> {
        if let Some(value) = place_of(key).and_then(|place| self.array.get(place)) {
            return *value;
        }
        match (self.library, key) {
            (Some(entries), Value::String(name)) => crate::library::find(entries, name),
            _ => self.map.get(&key).copied().unwrap_or_default(),
        }
    }

    /// The key is neither nil nor NaN. Returns how many other keys had to move.
    pub fn set(&mut self, key: Value<'a>, value: Value<'a>) -> usize {
        match place_of(key) {
            Some(place) if place < self.array.len() => self.array[place] = value,
            Some(place) if place == self.array.len() && !value.is_nil() => {
                self.map.swap_remove(&key);
                self.array.push(value);
                return self.extend_array();
            }
            _ if value.is_nil() => self.map.get_mut(&key).into_iter().for_each(|it| *it = value),
            _ => _ = self.map.insert(key, value),
        }
        self.trim_array();
        0
    }

    /// Gives the keys from 1 on these values, as a constructor's list does.
    pub fn set_list(&mut self, values: &[Value<'a>]) {
        if !self.map.is_empty() {
            self.map.retain(|key, _| place_of(*key).is_none_or(|place| place >= values.len()));
        }
        self.array.splice(..values.len().min(self.array.len()), values.iter().copied());
        self.extend_array();
        self.trim_array();
    }

    fn trim_array(&mut self) {
        while self.array.pop_if(|last| last.is_nil()).is_some() {}
    }

    fn extend_array(&mut self) -> usize {
        let before = self.array.len();
        while let Some(next) = self.map.swap_remove(&Value::from(self.array.len() + 1))
            && !next.is_nil()
        {
            self.array.push(next);
        }
        self.array.len() - before
    }

    /// The entry at this place of a traversal, unless that is past the end. Its value may be nil.
    #[inline]
    pub fn entry(&self, place: usize) -> Option<(Value<'a>, Value<'a>)> {
        if let Some(entries) = self.library {
            return entries.get(place).map(|&(name, value)| (name.into(), value));
        }
        match self.array.get(place) {
            Some(value) => Some(((place + 1).into(), *value)),
            None => self.map.get_index(place - self.array.len()).map(|(key, value)| (*key, *value)),
        }
    }

    /// Where a traversal goes on from after this key, if the table can have given it.
    pub fn place_after(&self, key: Value<'a>) -> Option<usize> {
        if key.is_nil() {
            return Some(0);
        }
        if let Some(entries) = self.library {
            return Some(entries.iter().position(|&(name, _)| key == name.into())? + 1);
        }
        let (index, length) = (place_of(key), self.array.len());
        let in_map = || Some(length + self.map.get_index_of(&key)?);
        // The array shrinks if a traversal clears its last keys.
        index.filter(|&it| it < length).or_else(in_map).map(|it| it + 1).or(index.map(|_| length))
    }
}
