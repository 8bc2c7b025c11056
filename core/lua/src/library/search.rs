//! The functions of `string` that take a [pattern](super::pattern).

use super::{Arguments, Native, pattern::Matcher, string::position};
use crate::{
    value::Value,
    vm::{Closure, Result, Vm},
};

static NEXT_MATCH: Native = Native { name: "gmatch", run: next_match };

/// `find`, which gives the match's positions first, or else `match`.
pub fn find<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>, gives_positions: bool) -> Result {
    let (text, pattern) = (arguments.string(vm, 0)?, arguments.string(vm, 1)?);
    let from = position(arguments.integer_or(vm, 2, 1)?, text).saturating_sub(1).min(text.len());
    vm.charge(4 + pattern.len())?;
    let is_literal = || !pattern.iter().any(|byte| b"^$*+?.([%-".contains(byte));
    if gives_positions && (arguments.get(3).is_true() || is_literal()) {
        let found = memchr::memmem::find(&text[from..], pattern);
        vm.charge(found.unwrap_or(text.len() - from) / 4)?;
        let Some(start) = found.map(|offset| from + offset) else { return vm.give(Value::Nil) };
        return vm.give(start + 1).and_then(|()| vm.give(start + pattern.len()));
    }
    let (mut matcher, anchored) = (Matcher::new(text), pattern.strip_prefix(b"^"));
    for start in from..=anchored.map_or(text.len(), |_| from) {
        let Some(end) = matcher.match_at(vm, start, anchored.unwrap_or(pattern))? else { continue };
        if gives_positions {
            vm.give(start + 1).and_then(|()| vm.give(end))?;
        }
        return matcher.give_captures(vm, (!gives_positions).then(|| &text[start..end]));
    }
    vm.give(Value::Nil)
}

pub fn gmatch<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (text, pattern) = (arguments.string(vm, 0)?, arguments.string(vm, 1)?);
    let state = vm.new_table()?;
    vm[state].set_list(&[text.into(), pattern.into(), Value::Number(0.0)]);
    vm.add_closure(Closure::Native(&NEXT_MATCH, Value::Table(state))).and_then(|it| vm.give(it))
}

fn next_match<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let state = arguments.table(vm, 0)?;
    let &[Value::String(text), Value::String(pattern), Value::Number(from)] = vm[state].array() else {
        unreachable!("no script can reach the state of a `gmatch`")
    };
    let mut matcher = Matcher::new(text);
    for start in from as usize..=text.len() {
        if let Some(end) = matcher.match_at(vm, start, pattern)? {
            vm.raw_set(state, Value::Number(3.0), end.max(start + 1).into())?;
            return matcher.give_captures(vm, Some(&text[start..end]));
        }
    }
    Ok(())
}

pub fn gsub<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (text, pattern) = (arguments.string(vm, 0)?, arguments.string(vm, 1)?);
    let with = vm.text_of(arguments.get(2))?.map_or(arguments.get(2), Value::String);
    if !with.is_function() && !matches!(with, Value::String(_) | Value::Table(_)) {
        return Err(arguments.bad(vm, 2, "string/function/table expected"));
    }
    let most = arguments.integer_or(vm, 3, i64::MAX)?.max(0) as usize;
    let (mut matcher, anchored) = (Matcher::new(text), pattern.strip_prefix(b"^"));
    let (mut output, mut copied, mut at, mut count) = (Vec::new(), 0, 0, 0);
    while count < most && at <= anchored.map_or(text.len(), |_| 0) {
        if let Some(end) = matcher.match_at(vm, at, anchored.unwrap_or(pattern))? {
            vm.append(&mut output, &text[copied..at])?;
            replace(vm, &matcher, &text[at..end], with, &mut output)?;
            (copied, count) = (end, count + 1);
        }
        at = copied.max(at + 1);
    }
    let replaced = vm.join(&[&output, &text[copied..]])?;
    vm.give(replaced).and_then(|()| vm.give(count))
}

fn replace<'a>(
    vm: &mut Vm<'a>,
    matcher: &Matcher<'a>,
    whole: &'a [u8],
    with: Value<'a>,
    output: &mut Vec<u8>,
) -> Result {
    let value = match with {
        Value::String(template) => return expand(vm, matcher, whole, template, output),
        Value::Table(_) => matcher.capture(vm, 0, Some(whole)).and_then(|key| vm.get(with, key, None))?,
        function => {
            let base = vm.stack.len();
            matcher.give_captures(vm, Some(whole))?;
            vm.call(function, base, false)?;
            vm.take_first(base)
        }
    };
    match vm.text_of(if value.is_true() { value } else { whole.into() })? {
        Some(text) => vm.append(output, text),
        None => Err(vm.error(format!("invalid replacement value (a {})", value.type_name()))),
    }
}

fn expand<'a>(
    vm: &mut Vm<'a>,
    matcher: &Matcher<'a>,
    whole: &'a [u8],
    mut template: &'a [u8],
    output: &mut Vec<u8>,
) -> Result {
    loop {
        let (part, length) = match *template {
            [] => return Ok(()),
            [b'%', b'0', ..] => (whole, 2),
            [b'%', digit @ b'1'..=b'9', ..] => {
                let capture = matcher.capture(vm, usize::from(digit - b'1'), Some(whole))?;
                (vm.text_of(capture)?.unwrap_or_default(), 2)
            }
            [b'%', _, ..] => (&template[1..2], 2),
            _ => (&template[..1], 1),
        };
        vm.append(output, part)?;
        template = &template[length..];
    }
}
