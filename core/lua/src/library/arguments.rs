//! A native function's arguments, counted from 0, with Lua's coercions and its errors for wrong ones.

use smallvec::SmallVec;

use crate::{
    number,
    value::{TableId, Value},
    vm::{Result, Throw, Vm},
};

pub struct Arguments<'a> {
    function: &'static str,
    pub values: SmallVec<[Value<'a>; 4]>,
    /// Whether the call is a statement, so that nobody sees its results.
    pub is_discarded: bool,
}

impl<'a> Arguments<'a> {
    #[inline]
    pub fn new(function: &'static str, values: &[Value<'a>], is_discarded: bool) -> Arguments<'a> {
        Arguments { function, values: SmallVec::from_slice(values), is_discarded }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// Nil if it is missing.
    #[inline]
    pub fn get(&self, place: usize) -> Value<'a> {
        self.values.get(place).copied().unwrap_or_default()
    }

    #[cold]
    pub fn bad(&self, vm: &mut Vm, place: usize, why: &str) -> Throw {
        vm.error(format!("bad argument #{} to '{}' ({why})", place + 1, self.function))
    }

    #[cold]
    pub fn wrong_type(&self, vm: &mut Vm, place: usize, wanted: &str) -> Throw {
        let found = self.values.get(place).map_or("no value", |value| value.type_name());
        self.bad(vm, place, &format!("{wanted} expected, got {found}"))
    }

    pub fn any(&self, vm: &mut Vm, place: usize) -> Result<Value<'a>> {
        self.values.get(place).copied().ok_or_else(|| self.bad(vm, place, "value expected"))
    }

    pub fn table(&self, vm: &mut Vm, place: usize) -> Result<TableId> {
        match self.get(place) {
            Value::Table(table) => Ok(table),
            _ => Err(self.wrong_type(vm, place, "table")),
        }
    }

    pub fn string(&self, vm: &mut Vm<'a>, place: usize) -> Result<&'a [u8]> {
        vm.text_of(self.get(place))?.ok_or_else(|| self.wrong_type(vm, place, "string"))
    }

    pub fn number(&self, vm: &mut Vm, place: usize) -> Result<f64> {
        vm.number_of(self.get(place))?.ok_or_else(|| self.wrong_type(vm, place, "number"))
    }

    /// It is small enough that a few can be added without overflow.
    pub fn integer(&self, vm: &mut Vm, place: usize) -> Result<i64> {
        Ok(number::truncate(self.number(vm, place)?).clamp(-1 << 53, 1 << 53))
    }

    pub fn integer_or(&self, vm: &mut Vm, place: usize, default: i64) -> Result<i64> {
        if self.get(place).is_nil() { Ok(default) } else { self.integer(vm, place) }
    }
}
