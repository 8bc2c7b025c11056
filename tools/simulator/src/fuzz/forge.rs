//! Forges a well-formed value of any type from a string of choices.
//!
//! It is a serde deserializer that makes up whatever it is asked for, so every message, present or
//! future, is covered without being listed. Numbers lean to the edges, and a named type is usually
//! one of the real values that the forger has been shown, so that forgeries get past the door.

use std::collections::BTreeMap;

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeSeed, IntoDeserializer, Visitor},
};
use tallyport_model::codec;

type Result<T> = postcard::Result<T>;

/// How many real values of each type are remembered.
const MEMORY: usize = 8;
const WORDS: [&str; 8] = ["a", "b", "c", "h", "1", "-7", "9223372036854775807", ""];
/// Too long for the length in a row's name.
static OVERSIZED: [u8; 65_537] = [b'a'; 65_537];

/// A fuzzer's input. Once it runs out, every choice is the first.
pub struct Choices<'a>(pub &'a [u8]);

impl<'a> Choices<'a> {
    pub fn below(&mut self, count: usize) -> usize {
        usize::from(self.0.split_off_first().copied().unwrap_or(0)) % count
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn bytes(&mut self, at_most: usize) -> &'a [u8] {
        let length = self.below(at_most).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }

    fn number(&mut self) -> u64 {
        match self.below(16) {
            0 => u64::MAX - self.below(2) as u64,
            1 => (1 << self.below(64)) - self.below(2) as u64,
            _ => self.below(4) as u64,
        }
    }
}

/// Real values, by the name of their type.
#[derive(Default)]
pub struct Specimens(BTreeMap<&'static str, Vec<Vec<u8>>>);

impl Specimens {
    pub fn add<T: Serialize>(&mut self, value: T) {
        let name = std::any::type_name::<T>().rsplit("::").next().expect("types have names");
        let (known, value) = (self.0.entry(name).or_default(), codec::encode(&value));
        if !known.contains(&value) {
            known.insert(0, value);
            known.truncate(MEMORY);
        }
    }

    pub fn forge<'de, T: Deserialize<'de>>(&'de self, choices: &mut Choices) -> Option<T> {
        T::deserialize(&mut Forger { choices, specimens: self }).ok()
    }
}

struct Forger<'de, 'a, 'b> {
    choices: &'a mut Choices<'b>,
    specimens: &'de Specimens,
}

impl<'de> Forger<'de, '_, '_> {
    fn specimen(&mut self, name: &str) -> Option<&'de [u8]> {
        let known = self.specimens.0.get(name).filter(|_| self.choices.below(16) < 15)?;
        Some(&known[self.choices.below(known.len())])
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(self.choices.number() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Forger<'de, '_, '_> {
    type Error = postcard::Error;

    numbers! {
        deserialize_u8 visit_u8, deserialize_u16 visit_u16, deserialize_u32 visit_u32,
        deserialize_u64 visit_u64, deserialize_i32 visit_i32, deserialize_i64 visit_i64,
        deserialize_f32 visit_f32, deserialize_f64 visit_f64,
    }

    serde::forward_to_deserialize_any! { i8 i16 char unit unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.choices.below(2) == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.choices.pick(&WORDS))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let word = self.choices.pick(&WORDS).as_bytes();
        visitor.visit_borrowed_bytes(if self.choices.below(64) == 63 { &OVERSIZED } else { word })
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.choices.below(2) == 0 { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        match self.specimen(name) {
            Some(real) => {
                visitor.visit_newtype_struct(&mut postcard::Deserializer::from_bytes(real))
            }
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        match self.specimen(name) {
            Some(it) => {
                postcard::Deserializer::from_bytes(it).deserialize_tuple(fields.len(), visitor)
            }
            None => self.deserialize_tuple(fields.len(), visitor),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let left = self.choices.below(4);
        visitor.visit_seq(Items { forger: self, left })
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let left = self.choices.below(4);
        visitor.visit_map(Items { forger: self, left })
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Items { forger: self, left })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let number = self.choices.below(variants.len()) as u32;
        visitor.visit_enum(Variant { forger: self, number })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Items<F> {
    forger: F,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<&mut Forger<'de, '_, '_>> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.forger).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<&mut Forger<'de, '_, '_>> {
    type Error = postcard::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.forger)
    }
}

struct Variant<F> {
    forger: F,
    number: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<&mut Forger<'de, '_, '_>> {
    type Error = postcard::Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let number = IntoDeserializer::<postcard::Error>::into_deserializer(self.number);
        Ok((seed.deserialize(number)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<&mut Forger<'de, '_, '_>> {
    type Error = postcard::Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.forger)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.forger.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.forger.deserialize_tuple(fields.len(), visitor)
    }
}
