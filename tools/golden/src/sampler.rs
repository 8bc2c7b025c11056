//! Makes a sample of every variant of a type, by posing as the input that the type is decoded from.
//!
//! Each number has a fixed value, and each list, map and option has one item. An enum inside a sample
//! takes its first variant, so a sample does not change when some other type gains a variant.

use std::{any::type_name, collections::BTreeSet};

use serde::{
    Serialize,
    de::{
        DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
        MapAccess, SeqAccess, VariantAccess, Visitor, value::Error,
    },
};
use tallyport_model::Split;

/// One variant of one type.
#[derive(PartialEq)]
pub struct Sample {
    /// The type's path.
    pub owner: String,
    /// The variant's name and fields.
    pub shape: String,
    pub bytes: Vec<u8>,
}

/// The enums that lead to a variant, from the outermost, each with the number of the variant to take.
type Route = Vec<(&'static str, u32)>;

#[derive(Default)]
struct Sampler {
    route: Route,
    /// The enums whose variants are being made.
    within: Route,
    /// How often a variant other than the first has been taken.
    turns: usize,
    /// The next list is to have no item, since no sample of one would fit what precedes it.
    skips_list: bool,
    known_enums: BTreeSet<&'static str>,
    routes_left: Vec<Route>,
    /// The value so far, in postcard's encoding and in words.
    bytes: Vec<u8>,
    shape: String,
    samples: Vec<Sample>,
}

/// Panics unless postcard decodes each sample as a `T`, and encodes that as it was.
pub fn samples<T: Serialize + DeserializeOwned>(alias: &str) -> Vec<Sample> {
    let mut sampler = Sampler { routes_left: vec![Route::new()], ..Sampler::default() };
    while let Some(route) = sampler.routes_left.pop() {
        (sampler.route, sampler.bytes, sampler.shape) = (route, Vec::new(), String::new());
        T::deserialize(&mut sampler).unwrap_or_else(|error| panic!("{alias}: {error}"));
        let decoded: T = postcard::from_bytes(&sampler.bytes).expect(alias);
        assert_eq!(postcard::to_stdvec(&decoded).unwrap(), sampler.bytes, "{alias}");
        if sampler.route.is_empty() && !is_ours(type_name::<T>()) {
            let (shape, bytes) = (sampler.shape.clone(), sampler.bytes.clone());
            sampler.samples.push(Sample { owner: alias.into(), shape, bytes });
        }
    }
    sampler.samples
}

fn is_ours(type_name: &str) -> bool {
    type_name.starts_with("tallyport")
}

impl Sampler {
    fn put(&mut self, shape: &str, value: impl Serialize) {
        self.shape += shape;
        self.bytes.extend(postcard::to_stdvec(&value).unwrap());
    }

    /// Makes a struct or a variant. One of ours is a sample, and its container's shape has only its name.
    fn named<T>(&mut self, name: &str, make: impl FnOnce(&mut Sampler) -> T, owner: &str) -> T {
        let (shape_start, bytes_start, turns) = (self.shape.len(), self.bytes.len(), self.turns);
        let value = make(self);
        if is_ours(owner) {
            let (shape, bytes) = (self.shape.split_off(shape_start), &self.bytes[bytes_start..]);
            // A `#[serde(remote)]` type gives its owner a second encoding.
            let path = owner.split('<').next().unwrap_or_default();
            let owner = match path.rsplit("::").next() == Some(name) {
                true => owner.into(),
                false => format!("{owner}::{name}"),
            };
            let sample = Sample { owner, shape, bytes: bytes.into() };
            if turns == self.turns && !self.samples.contains(&sample) {
                self.samples.push(sample);
            }
            self.shape += name;
        }
        value
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        [open, close]: [&str; 2],
        count: usize,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.shape += open;
        let value = visitor.visit_seq(Items { sampler: self, made: 0, count, names });
        self.shape += close;
        value
    }
}

macro_rules! primitives {
    ($($method:ident $visit:ident $kind:ident $value:expr;)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let value: $kind = $value;
            self.put(stringify!($kind), value);
            visitor.$visit(value)
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    primitives! {
        deserialize_bool visit_bool bool true;
        // A byte that is one of our own types numbers the entries of a table, which may have few.
        deserialize_u8 visit_u8 u8 if is_ours(type_name::<V::Value>()) { 1 } else { 7 };
        deserialize_u16 visit_u16 u16 300;
        deserialize_u32 visit_u32 u32 70_000;
        deserialize_u64 visit_u64 u64 5_000_000_000;
        deserialize_u128 visit_u128 u128 1 << 70;
        deserialize_i8 visit_i8 i8 -7;
        deserialize_i16 visit_i16 i16 -300;
        deserialize_i32 visit_i32 i32 -70_000;
        deserialize_i64 visit_i64 i64 -5_000_000_000;
        deserialize_i128 visit_i128 i128 -1 << 70;
        deserialize_f32 visit_f32 f32 1.5;
        deserialize_f64 visit_f64 f64 1.5;
        deserialize_char visit_char char 'c';
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("text", "t");
        visitor.visit_borrowed_str("t")
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("bytes", &b"\xff"[..]);
        visitor.visit_borrowed_bytes(b"\xff")
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("optional ", true);
        visitor.visit_some(self)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("()", ());
        visitor.visit_unit()
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = usize::from(!std::mem::take(&mut self.skips_list));
        self.put("", count);
        self.fields(["[", "]"], count, &[], visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put("[", 1usize);
        let value = visitor.visit_map(Items { sampler: self, made: 0, count: 1, names: &[] });
        self.shape += "]";
        value
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, v: V) -> Result<V::Value, Error> {
        // This is a division of the slots, which checks its splits. A `Split` has a sample of its own.
        self.skips_list = type_name::<V::Value>() == type_name::<(u16, Vec<Split>)>();
        self.fields(["(", ")"], count, &[], v)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| visitor.visit_newtype_struct(it), type_name::<V::Value>())
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, |it| it.deserialize_tuple(count, visitor), type_name::<V::Value>())
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let make = |it: &mut Sampler| it.fields(["{ ", " }"], fields.len(), fields, visitor);
        self.named(name, make, type_name::<V::Value>())
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let owner = type_name::<V::Value>();
        if self.known_enums.insert(owner) {
            for other in (1..variants.len() as u32).rev() {
                self.routes_left.push([&self.within[..], &[(owner, other)]].concat());
            }
        }
        let next = self.route.strip_prefix(&self.within[..]).and_then(<[_]>::first);
        let variant = next.filter(|next| next.0 == owner).map_or(0, |next| next.1);
        self.turns += usize::from(variant != 0);
        self.within.push((owner, variant));
        let make = |sampler: &mut Sampler| {
            sampler.put(variants[variant as usize], variant);
            visitor.visit_enum(Variant { sampler, variant })
        };
        let value = self.named(name, make, owner);
        self.within.pop();
        value
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format_args!("{} has no fixed encoding", type_name::<V::Value>())))
    }

    serde::forward_to_deserialize_any! { unit_struct identifier ignored_any }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The fields of a struct or a tuple, or the items of a list or a map.
struct Items<'a> {
    sampler: &'a mut Sampler,
    made: usize,
    count: usize,
    names: &'static [&'static str],
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if self.made == self.count {
            return Ok(None);
        }
        self.sampler.shape += if self.made == 0 { "" } else { ", " };
        self.sampler.shape.extend(self.names.get(self.made).map(|name| format!("{name}: ")));
        self.made += 1;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        key: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(key)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, value: V) -> Result<V::Value, Error> {
        self.sampler.shape += " => ";
        value.deserialize(&mut *self.sampler)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    variant: u32,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.variant.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.sampler.shape += "(";
        let value = seed.deserialize(&mut *self.sampler);
        self.sampler.shape += ")";
        value
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.sampler.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.sampler.fields([" { ", " }"], fields.len(), fields, visitor)
    }
}
