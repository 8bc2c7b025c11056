//! Reduces a checkpoint's changes to the least that the engine must hear, in the order of rows.

use bytes::Bytes;
use tallyport_model::{
    codec::Malformed,
    rows::{Change, Changes},
};

/// A row's name, and its new value or `None` to delete it.
pub type Outcome<'a> = (&'a [u8], Option<&'a [u8]>);

/// What a checkpoint comes to. The prefixes are to be deleted first.
#[derive(Default)]
pub struct Net<'a> {
    pub prefixes: Vec<&'a [u8]>,
    pub rows: Vec<Outcome<'a>>,
}

struct Step<'a> {
    /// The start of the name, which settles most comparisons without following a pointer.
    head: u128,
    name: &'a [u8],
    value: Option<&'a [u8]>,
    creates: bool,
}

pub fn coalesce(bodies: &[Bytes]) -> Result<Net<'_>, Malformed> {
    let (mut steps, mut prefixes) = (Vec::<Step>::new(), Vec::new());
    for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
        let (name, value, creates) = match change? {
            Change::Put { row, value } => (row, Some(value), false),
            Change::Create { row, value } => (row, Some(value), true),
            Change::Delete { row } => (row, None, false),
            Change::DeleteAll { prefix } => {
                steps.retain(|step| !step.name.starts_with(prefix));
                prefixes.push(prefix);
                continue;
            }
        };
        steps.push(Step { head: head(name), name, value, creates });
    }
    // The sort is stable, so each row's changes stay in the order of the log.
    steps.sort_by(|a, b| a.head.cmp(&b.head).then_with(|| a.name.cmp(b.name)));
    let histories = steps.chunk_by(|a, b| a.head == b.head && a.name == b.name);
    let outcomes = histories.filter_map(|history| {
        let (first, last) = (&history[0], &history[history.len() - 1]);
        // Only a first change can say that the engine does not hold the row.
        (last.value.is_some() || !first.creates).then_some((last.name, last.value))
    });
    Ok(Net { prefixes, rows: outcomes.collect() })
}

fn head(name: &[u8]) -> u128 {
    let mut head = [0; 16];
    let length = name.len().min(head.len());
    head[..length].copy_from_slice(&name[..length]);
    u128::from_be_bytes(head)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn body(changes: &[Change]) -> Bytes {
        let mut body = Changes::default();
        changes.iter().for_each(|change| body.push(*change));
        body.take()
    }

    #[test]
    fn the_last_change_wins_and_rows_come_in_order() {
        let bodies = [
            body(&[Change::Put { row: b"b", value: b"1" }, Change::Delete { row: b"a\0" }]),
            body(&[Change::Put { row: b"b", value: b"2" }, Change::Put { row: b"a", value: b"3" }]),
        ];
        let expected: [Outcome; 3] = [(b"a", Some(b"3")), (b"a\0", None), (b"b", Some(b"2"))];
        assert_eq!(coalesce(&bodies).unwrap().rows, expected);
    }

    #[test]
    fn a_create_cancels_a_delete_only_if_it_came_first() {
        let (create, delete) =
            (Change::Create { row: b"a", value: b"" }, Change::Delete { row: b"a" });
        assert_eq!(coalesce(&[body(&[create]), body(&[delete])]).unwrap().rows, []);
        assert_eq!(coalesce(&[body(&[delete, create, delete])]).unwrap().rows, [(&b"a"[..], None)]);
    }
}
