//! `table`.

use super::{Arguments, Entry};
use crate::{
    value::{TableId, Value},
    vm::{Result, Vm},
};

pub static LIBRARY: &[Entry] = &[
    native!("insert", insert),
    native!("remove", remove),
    native!("concat", concat),
    native!("sort", sort),
    native!("getn", |vm, arguments| list(vm, arguments).and_then(|(_, length)| vm.give(length as f64))),
    native!("maxn", maxn),
    native!("foreach", |vm, arguments| for_each(vm, arguments, usize::MAX)),
    native!("foreachi", |vm, arguments| {
        list(vm, arguments).and_then(|(_, length)| for_each(vm, arguments, length as usize))
    }),
];

/// The first argument, and its length.
fn list(vm: &mut Vm, arguments: &Arguments) -> Result<(TableId, i64)> {
    arguments.table(vm, 0).map(|table| (table, vm[table].array().len() as i64))
}

fn key<'a>(index: i64) -> Value<'a> {
    Value::Number(index as f64)
}

fn copy(vm: &mut Vm, table: TableId, from: i64, to: i64) -> Result {
    vm.charge(1)?;
    vm.raw_get(table, key(from)).and_then(|value| vm.raw_set(table, key(to), value))
}

fn insert<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, length) = list(vm, arguments)?;
    let at = match arguments.len() {
        2 => length + 1,
        3 => arguments.integer(vm, 1)?,
        _ => return Err(vm.error("wrong number of arguments to 'insert'")),
    };
    (at..=length).rev().try_for_each(|index| copy(vm, table, index, index + 1))?;
    vm.raw_set(table, key(at), arguments.get(arguments.len() - 1))
}

fn remove<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, length) = list(vm, arguments)?;
    let at = arguments.integer_or(vm, 1, length)?;
    if !(1..=length).contains(&at) {
        return Ok(());
    }
    let removed = vm.raw_get(table, key(at))?;
    (at..length).try_for_each(|index| copy(vm, table, index + 1, index))?;
    vm.raw_set(table, key(length), Value::Nil)?;
    vm.give(removed)
}

fn concat<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, length) = list(vm, arguments)?;
    let separator = if arguments.get(1).is_nil() { &[] } else { arguments.string(vm, 1)? };
    let mut texts = Vec::new();
    for index in arguments.integer_or(vm, 2, 1)?..=arguments.integer_or(vm, 3, length)? {
        vm.charge(4)?;
        let value = vm.raw_get(table, key(index))?;
        let Some(text) = vm.text_of(value)? else {
            let kind = value.type_name();
            return Err(vm.error(format!("invalid value ({kind}) at index {index} in table for 'concat'")));
        };
        texts.extend([text, separator]);
    }
    texts.pop();
    vm.join(&texts).and_then(|joined| vm.give(joined))
}

fn maxn<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, mut place, mut most) = (arguments.table(vm, 0)?, 0, 0.0);
    while let Some((key, _)) = vm.next_entry(table, &mut place)? {
        if let Value::Number(key) = key {
            most = key.max(most);
        }
    }
    vm.give(most)
}

/// Calls a function on the entries in the first so many places, until it returns something.
fn for_each<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>, places: usize) -> Result {
    let (table, mut place) = (arguments.table(vm, 0)?, 0);
    while place < places
        && let Some((key, value)) = vm.next_entry(table, &mut place)?
    {
        let result = vm.call_with(arguments.get(1), &[key, value])?;
        if !result.is_nil() {
            return vm.give(result);
        }
    }
    Ok(())
}

/// A merge sort, since the standard library's cannot fail, and may panic if a script's order is no order.
fn sort<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (table, order) = (arguments.table(vm, 0)?, arguments.get(1));
    if !order.is_nil() && !order.is_function() {
        return Err(arguments.wrong_type(vm, 1, "function"));
    }
    vm.allocate(2 * size_of_val(vm[table].array()))?;
    let (mut items, mut width) = (vm[table].array().to_vec(), 1);
    let mut merged = Vec::with_capacity(items.len());
    while width < items.len() {
        for pair in items.chunks(2 * width) {
            let (mut left, mut right) = pair.split_at(width.min(pair.len()));
            while let (Some(&a), Some(&b)) = (left.first(), right.first()) {
                vm.charge(2)?;
                let takes_right = match order {
                    Value::Nil => vm.is_less(b, a, false)?,
                    _ => vm.call_with(order, &[b, a])?.is_true(),
                };
                merged.extend(if takes_right { right.split_off_first() } else { left.split_off_first() });
            }
            merged.extend(left.iter().chain(right));
        }
        std::mem::swap(&mut items, &mut merged);
        merged.clear();
        width *= 2;
    }
    items.into_iter().zip(1..).try_for_each(|(item, index)| vm.raw_set(table, key(index), item))
}
