//! A log entry's writes as lines of text, for an operator who must repair what a shard has lost.
//!
//! Nothing is abridged. A row is left out only if it is known to be the shard's own bookkeeping, so an
//! entry that yields no line holds nothing that a client wrote.

use std::fmt::Arguments;

use tallyport_model::{
    Blob,
    codec::{self, Malformed},
    collections::CollectionKind,
    request::Receipt,
    rows::{Change, Changes, compact},
};

use crate::{
    mvcc::header::{self, KeyMeta, Value},
    row_keys::{self, FieldKey, KeyRow, RecordRow, Space},
    txn::{intents::decode_row, records::decisions_in},
};

type Lines<'a> = &'a mut dyn FnMut(Arguments);

/// Gives `line` each write in the body of a log entry. Strings are quoted, and escaped as Rust's bytes are.
pub fn describe(body: &[u8], line: Lines) {
    for change in Changes::decode(&compact::expand(body)) {
        match change {
            Ok(change) if describe_change(change, line).is_ok() => {}
            Ok(change) => line(format_args!("UNKNOWN {change:?}")),
            Err(_) => line(format_args!("UNKNOWN \"{}\"", body.escape_ascii())),
        }
    }
}

fn describe_change(change: Change, line: Lines) -> Result<(), Malformed> {
    let (row, value) = match change {
        Change::Put { row, value } | Change::Create { row, value } => (row, Some(value)),
        Change::Delete { row } | Change::DeleteAll { prefix: row } => (row, None),
    };
    if row.starts_with(row_keys::EXPIRIES)
        || row_keys::is_history(row)
        || crate::split::rows::deletes_slots(change)
    {
        return Ok(());
    }
    if row.starts_with(row_keys::TXN_RECORDS) {
        return value.map_or(Ok(()), |value| describe_record(row, value, line));
    }
    let (key, part) = row_keys::parse_row(row)?;
    let key = Blob::new(key);
    match (Space::of(row), part, value) {
        (Space::Receipts, _, None) => {}
        (Space::Receipts, _, Some(value)) => {
            let (_, receipt, _) = header::decode(value)?;
            let receipt: Receipt = codec::decode(receipt.text().map_or(&[][..], |it| it))?;
            line(format_args!("OUTCOME {key:?} {:?}", receipt.outcome));
        }
        (_, KeyRow::Head, None) => line(format_args!("DEL {key:?}")),
        (_, KeyRow::Head, Some(value)) => {
            let (_, value, KeyMeta { kind, expires }) = header::decode(value)?;
            match value {
                Value::Missing => line(format_args!("DEL {key:?}")),
                Value::String(text) => line(format_args!("SET {key:?} {text:?}")),
                Value::LongString { length } => line(format_args!("STRING {key:?} {length}")),
                Value::Hash { fields, .. } => match kind {
                    CollectionKind::HASH => line(format_args!("FIELDS {key:?} {fields}")),
                    CollectionKind::SET => line(format_args!("MEMBERS {key:?} {fields}")),
                    _ => line(format_args!("ROWS {key:?} {} {fields}", kind.type_name())),
                },
            }
            expires.into_iter().for_each(|at| line(format_args!("PEXPIREAT {key:?} {at}")));
        }
        (_, KeyRow::LongString, Some(text)) => {
            line(format_args!("SET {key:?} \"{}\"", text.escape_ascii()))
        }
        (_, KeyRow::LongString, None) => line(format_args!("CLEAR {key:?}")),
        (_, KeyRow::Field(field), value) => {
            let (FieldKey { place, name }, value) = (&field, value.map(Blob::new));
            match (field.is_hashed(), value) {
                (true, Some(value)) => line(format_args!("HSET {key:?} {name:?} {value:?}")),
                (true, None) => line(format_args!("HDEL {key:?} {name:?}")),
                (false, Some(value)) => {
                    line(format_args!("ROW {key:?} {place} {name:?} {value:?}"))
                }
                (false, None) => line(format_args!("DELROW {key:?} {place} {name:?}")),
            }
        }
    }
    Ok(())
}

fn describe_record(row: &[u8], value: &[u8], line: Lines) -> Result<(), Malformed> {
    match RecordRow::parse(row)? {
        RecordRow::Intent(attempt) => {
            let (_, _, _, steps, id, ..) = decode_row(value)?;
            for step in steps.iter().filter(|step| step.op.writes()) {
                line(format_args!("PREPARED {attempt:?} {:?} {:?}", step.key, step.op));
            }
            id.into_iter().for_each(|id| line(format_args!("PREPARED {attempt:?} ID {id:?}")));
        }
        RecordRow::ExpiredThrough
        | RecordRow::Ownership
        | RecordRow::Handover
        | RecordRow::Frozen
        | RecordRow::FoundCommit(_)
        | RecordRow::KeptCommit(..)
        | RecordRow::LossyCut
        | RecordRow::SplitProgress => {}
        RecordRow::Page(_) => decisions_in(row, value)
            .for_each(|(attempt, _)| line(format_args!("COMMITTED {attempt:?}"))),
        RecordRow::Retention | RecordRow::Restoration | RecordRow::History => {
            line(format_args!("SETTING {:?} {:?}", Blob::new(row), Blob::new(value)))
        }
        RecordRow::Marks | RecordRow::Epochs | RecordRow::Backups | RecordRow::Emptied(_) => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Slot, Timestamp};

    use super::*;

    fn lines(changes: &[Change]) -> Vec<String> {
        let (mut body, mut lines) = (Changes::default(), Vec::new());
        changes.iter().for_each(|&change| body.push(change));
        describe(&body.take(), &mut |line| lines.push(line.to_string()));
        lines
    }

    #[test]
    fn every_write_is_shown_whole_and_so_is_a_row_that_makes_no_sense() {
        let head = &row_keys::head(Space::Data, Slot::of(b"k"), b"k");
        let field = &row_keys::field(head, &FieldKey::of("f".into()));
        let string = &codec::encode(&(Timestamp(1), Value::String(Blob::new(b"a\n\"\xff"))));
        let long = "x".repeat(10_000);
        let shown = lines(&[
            Change::Put { row: head, value: string },
            Change::Put { row: &row_keys::contents(head), value: long.as_bytes() },
            Change::Create { row: field, value: b"v" },
            Change::Delete { row: field },
            Change::Delete { row: head },
            Change::Put { row: &[9], value: &[7] },
        ]);
        let expected = [
            r#"SET "k" "a\n\"\xff""#,
            &format!(r#"SET "k" "{long}""#),
            r#"HSET "k" "f" "v""#,
            r#"HDEL "k" "f""#,
            r#"DEL "k""#,
            "UNKNOWN Put { row: [9], value: [7] }",
        ];
        assert_eq!(shown, expected);
    }

    #[test]
    fn bookkeeping_is_not_shown() {
        let marks = Change::Put { row: row_keys::MARKS, value: &[1] };
        assert_eq!(lines(&[marks, Change::Delete { row: &row_keys::page(3) }]), [""; 0]);
    }
}
