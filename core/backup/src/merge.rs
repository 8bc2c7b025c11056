//! Merging streams of net changes, each of which covers the time after the one before.

use anyhow::Result;
use tallyport_model::Blob;

use crate::net::{Head, Name, Row, ValueChange};

pub type Rows<'a> = Box<dyn Iterator<Item = Result<Row>> + 'a>;

/// A stream whose next row can be seen.
struct Stream<'a> {
    rows: Rows<'a>,
    next: Option<Row>,
}

impl Stream<'_> {
    fn take(&mut self) -> Result<Option<Row>> {
        Ok(std::mem::replace(&mut self.next, self.rows.next().transpose()?))
    }

    fn key(&self) -> Option<&Name> {
        if let Some(Row::Key(name, _)) = &self.next { Some(name) } else { None }
    }

    fn field(&self) -> Option<(u32, &Blob)> {
        if let Some(Row::Field(place, name, _)) = &self.next { Some((*place, name)) } else { None }
    }
}

/// What all of the streams come to. It holds one row of each.
pub struct Merge<'a> {
    streams: Vec<Stream<'a>>,
    /// The streams that have more fields of the present key, oldest first.
    open: Vec<usize>,
}

impl<'a> Merge<'a> {
    /// Takes the oldest stream first.
    pub fn new(streams: impl IntoIterator<Item = Rows<'a>>) -> Result<Merge<'a>> {
        let start = |mut rows: Rows<'a>| Ok(Stream { next: rows.next().transpose()?, rows });
        Ok(Merge {
            streams: streams.into_iter().map(start).collect::<Result<_>>()?,
            open: Vec::new(),
        })
    }

    /// The next key, once all fields of the present one have been taken.
    pub fn next_key(&self) -> Option<&Name> {
        self.streams.iter().filter_map(Stream::key).min()
    }

    pub fn take_key(&mut self) -> Result<Option<(Name, Head)>> {
        assert!(self.open.is_empty(), "fields would be given to the next key");
        let Some(name) = self.next_key().cloned() else { return Ok(None) };
        let mut head = Head::default();
        for place in 0..self.streams.len() {
            if self.streams[place].key() == Some(&name)
                && let Some(Row::Key(_, later)) = self.streams[place].take()?
            {
                // mutant: replaced_key_hides_layers
                if later.is_replaced {
                    while self.take_field()?.is_some() {}
                }
                head.then(later);
                self.open.extend(self.streams[place].field().map(|_| place));
            }
        }
        Ok(Some((name, head)))
    }

    /// The place and the name of the present key's next field.
    pub fn next_field(&self) -> Option<(u32, &Blob)> {
        self.open.iter().filter_map(|&it| self.streams[it].field()).min()
    }

    pub fn take_field(&mut self) -> Result<Option<(u32, Blob, ValueChange)>> {
        // Of equals, this is the oldest.
        let first = (0..self.open.len()).min_by_key(|&it| self.streams[self.open[it]].field());
        let Some(first) = first else { return Ok(None) };
        let Some(Row::Field(place, name, mut change)) = self.streams[self.open[first]].take()?
        else {
            unreachable!("an open stream is at a field")
        };
        for &later in &self.open[first + 1..] {
            if self.streams[later].field() == Some((place, &name))
                && let Some(Row::Field(.., later)) = self.streams[later].take()?
            {
                change.then(later);
            }
        }
        self.open.retain(|&it| self.streams[it].field().is_some());
        Ok(Some((place, name, change)))
    }

    pub fn take_row(&mut self) -> Result<Option<Row>> {
        while let Some((place, name, change)) = self.take_field()? {
            if !change.is_void() {
                return Ok(Some(Row::Field(place, name, change)));
            }
        }
        Ok(self.take_key()?.map(|(name, head)| Row::Key(name, head)))
    }
}
