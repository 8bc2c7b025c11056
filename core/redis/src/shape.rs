//! How a command's reply is made from the outputs of its steps.
//!
//! A shape is data rather than code so that it can be stored with a block's receipt: any node can
//! then give the same reply again, in either protocol, without seeing the commands.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    request::MAX_RECEIPT_BYTES,
    step::{Output, Pairs, Reason},
};

use crate::{
    error::{Error, NOT_INTEGER},
    resp::Replies,
};

/// Receipts name these by number, so new ones go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Ok,
    Pong,
    Echo(Blob),
    /// One output, as it is.
    Value,
    /// The same, for an addition to a field, whose error has other words.
    FieldSum,
    /// An array of this many outputs.
    Values(usize),
    /// The total of this many counts.
    Total(usize),
    /// How long a string is.
    Length,
    /// Part of a string, with both ends included. Negative ones count from its end.
    Substring(i64, i64),
    /// A key's type, from whether it exists and then its string.
    Type,
    /// A hash's fields, their values, or both.
    FieldNames,
    FieldValues,
    Fields,
}

impl Shape {
    /// How many outputs it takes.
    pub fn width(&self) -> usize {
        match self {
            Shape::Ok | Shape::Pong | Shape::Echo(_) => 0,
            Shape::Values(count) | Shape::Total(count) => *count,
            Shape::Type => 2,
            _ => 1,
        }
    }

    /// Writes one reply from exactly [`Shape::width`] outputs.
    pub fn reply(&self, outputs: &[Output], replies: &mut Replies) {
        if let Some(reason) = failure(outputs) {
            return replies.error(self.error(reason));
        }
        match self {
            Shape::Ok => replies.ok(),
            Shape::Pong => replies.status("PONG"),
            Shape::Echo(text) => replies.bulk(&**text),
            Shape::Value | Shape::FieldSum | Shape::Fields => value(&outputs[0], replies),
            Shape::Values(count) => {
                replies.array(*count);
                outputs.iter().for_each(|output| value(output, replies));
            }
            Shape::Total(_) => {
                let ones = outputs.iter().filter(|output| **output == Output::Integer(1));
                replies.integer(ones.count() as i64);
            }
            Shape::Length => replies.integer(text(&outputs[0]).len() as i64),
            Shape::Substring(first, last) => {
                replies.bulk(substring(text(&outputs[0]), *first, *last));
            }
            Shape::Type => replies.status(match outputs {
                [Output::Integer(0), _] => "none",
                [_, Output::Nil] => "hash",
                _ => "string",
            }),
            Shape::FieldNames | Shape::FieldValues => {
                let none = Pairs::default();
                let pairs = if let Output::Fields(pairs) = &outputs[0] { pairs } else { &none };
                replies.array(pairs.len());
                for (name, value) in pairs.iter() {
                    replies.bulk(if *self == Shape::FieldNames { name } else { value });
                }
            }
        }
    }

    /// What Redis says when a command of this shape fails for this reason.
    pub fn error(&self, reason: Reason) -> Error {
        match reason {
            Reason::WrongType => {
                "WRONGTYPE Operation against a key holding the wrong kind of value".into()
            }
            Reason::NotInteger if *self == Shape::FieldSum => {
                "ERR hash value is not an integer".into()
            }
            Reason::NotInteger => NOT_INTEGER.into(),
            Reason::Overflow => "ERR increment or decrement would overflow".into(),
            Reason::TooLarge => {
                let most = MAX_RECEIPT_BYTES >> 10;
                format!(
                    "ERR reply too large: the limit is {most} KiB for a transaction with an ID, \
                     and from each shard 8 MiB for any other or 32 MiB for a read; or the request \
                     changes over 32 MiB in one shard, so delete a huge hash's fields in pieces"
                )
                .into()
            }
            Reason::Fenced => "ERR the ID was fenced by OUTCOME".into(),
            Reason::Guard | Reason::Watch | Reason::Error => "ERR a condition did not hold".into(),
        }
    }
}

/// Deals the outputs out to the shapes, in order.
pub fn deal<'a>(
    shapes: &'a [Shape],
    mut outputs: &'a [Output],
) -> impl Iterator<Item = (&'a Shape, &'a [Output])> {
    shapes.iter().map(move |shape| {
        let own = outputs.split_off(..shape.width());
        (shape, own.expect("there is an output for each answered step"))
    })
}

/// Why the first of these outputs to fail did so.
pub fn failure(outputs: &[Output]) -> Option<Reason> {
    outputs.iter().find_map(|output| match output {
        Output::Failed(reason) => Some(*reason),
        _ => None,
    })
}

fn value(output: &Output, replies: &mut Replies) {
    match output {
        Output::Nil | Output::Failed(_) => replies.nil(),
        Output::Integer(integer) => replies.integer(*integer),
        Output::Text(text) => replies.bulk(&**text),
        Output::Fields(pairs) => {
            replies.map(pairs.len());
            pairs.iter().for_each(|(name, value)| replies.entry(name, value));
        }
    }
}

/// A missing string counts as an empty one.
fn text(output: &Output) -> &[u8] {
    if let Output::Text(text) = output { text } else { &[] }
}

fn substring(text: &[u8], first: i64, last: i64) -> &[u8] {
    if last < first && first < 0 {
        return &[];
    }
    let index = |at: i64| if at < 0 { (text.len() as i64 + at).max(0) } else { at } as usize;
    text.get(index(first)..text.len().min(index(last) + 1)).unwrap_or_default()
}
