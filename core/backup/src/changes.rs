//! The changes that a backup holds.
//!
//! A *piece* is some of one shard's changes, and a *pack* is a file of pieces. A *segment* lists pieces, and says
//! enough of each to choose a moment. So whoever restores a shard reads nothing of any other.
//! Each shard's changes are in commit order, within a segment and from one to the next. Those of
//! different shards are in order only from one checkpoint to the next.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob,
    backup::Dated,
    codec::{self, Malformed},
    history::{Position, Transaction},
    step::UnixMillis,
};

use crate::{
    files::{Checked, Shelf},
    limits::changes::{MOST_FILE_BYTES, RUN_BYTES},
};

/// Where a piece lies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    file: Blob,
    start: u64,
    length: u64,
    checksum: u64,
}

/// One entry of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The shard that made the changes.
    pub shard: u16,
    /// Where they lie.
    pub extent: Extent,
    /// What is known of them without reading them.
    pub summary: Summary,
}

/// The first and the last of some positions.
pub type Span = Option<(Position, Position)>;

/// What choosing a moment needs to know of some parts of transactions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Of all of them.
    pub span: Span,
    /// Of those that the feed shows.
    pub visible: Span,
    /// Their earliest date other than zero, and their latest. A date in doubt counts as the earliest of all.
    dates: Option<(UnixMillis, UnixMillis)>,
}

/// A segment of format 4 or less, which holds its pieces itself.
#[derive(Default, Serialize, Deserialize)]
pub struct Segment {
    /// That of the checkpoint for which the changes were copied.
    pub retention_cutoff: UnixMillis,
    /// Each with its shard.
    pub changes: Vec<(usize, Vec<Transaction>)>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Piece, Segment);

/// A piece that is in no pack yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct Loose {
    shard: u16,
    summary: Summary,
    body: Vec<u8>,
}

fn widen<T: Ord + Copy>(one: Option<(T, T)>, other: Option<(T, T)>) -> Option<(T, T)> {
    one.into_iter().chain(other).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

impl Summary {
    fn of(part: &Transaction) -> Summary {
        let (span, date) =
            (Some((part.position, part.position)), Dated::of(0, part, UnixMillis::MAX));
        let dates = match date.is_sound {
            true => Some((date.time, date.time)).filter(|_| date.time != 0),
            false => Some((UnixMillis::MIN, 0)),
        };
        Summary { span, visible: span.filter(|_| part.is_visible()), dates }
    }

    /// The summary of both.
    pub fn and(self, other: Summary) -> Summary {
        Summary {
            span: widen(self.span, other.span),
            visible: widen(self.visible, other.visible),
            dates: widen(self.dates, other.dates),
        }
    }

    /// Whether any part comes after this position.
    pub fn passes(&self, position: Position) -> bool {
        self.span.is_some_and(|(_, last)| last > position)
    }

    /// Whether any part may be [after](Dated::is_after) this time.
    pub fn may_be_after(&self, until: UnixMillis) -> bool {
        self.dates.map_or(0, |(_, latest)| latest) > until
    }

    /// Whether any part may be [suspect](Dated::is_suspect), if no date after `horizon` is believed.
    pub fn may_be_suspect(&self, until: UnixMillis, horizon: UnixMillis) -> bool {
        // mutant: summary_shows_suspects
        self.dates.is_some_and(|(earliest, latest)| earliest <= until || latest > horizon)
    }
}

impl Loose {
    /// Takes one shard's parts of transactions, in commit order.
    pub fn new(shard: usize, parts: &[Transaction]) -> Loose {
        let summary = parts.iter().map(Summary::of).fold(Summary::default(), Summary::and);
        Loose { shard: shard as u16, summary, body: codec::encode(parts) }
    }

    pub(crate) fn size(&self) -> usize {
        self.body.len()
    }
}

impl Extent {
    /// How many bytes it takes.
    pub fn size(&self) -> u64 {
        self.length
    }

    pub(crate) fn is_plausible(&self) -> bool {
        self.place().end <= MOST_FILE_BYTES
    }

    /// One that is forged may end beyond any file.
    fn place(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.length)
    }

    fn name(&self) -> &str {
        str::from_utf8(&self.file).unwrap_or_default()
    }
}

impl Shelf<'_> {
    /// Writes a pack, unless it would be empty. No other may have the same `number`.
    pub fn write_pack(self, number: u64, loose: Vec<Loose>) -> Result<Vec<Piece>> {
        if loose.is_empty() {
            return Ok(Vec::new());
        }
        let name = format!("pack-{number:016x}");
        let (labels, bodies): (Vec<_>, Vec<_>) =
            loose.into_iter().map(|it| ((it.shard, it.summary), it.body)).unzip();
        let places = self.files.write_parts(&name, &bodies)?;
        let piece = |(((shard, summary), body), place): ((_, &Vec<u8>), _)| Piece {
            shard,
            extent: self.extent(&name, place, body),
            summary,
        };
        Ok(labels.into_iter().zip(&bodies).zip(places).map(piece).collect())
    }

    fn extent(self, name: &str, place: Range<u64>, body: &[u8]) -> Extent {
        let (start, length) = (place.start, place.end - place.start);
        Extent { file: name.into(), start, length, checksum: self.checksum(name, body) }
    }

    /// Reads and checks these pieces in turn, with one request for those that lie side by side.
    pub fn read_pieces(self, extents: &[Extent]) -> impl Iterator<Item = Result<Vec<u8>>> {
        let mut bytes = 0;
        let follows = move |one: &Extent, next: &Extent| {
            bytes = one.length.saturating_add(bytes);
            let follows = one.file == next.file
                && one.place().end == next.start
                && next.length.saturating_add(bytes) <= RUN_BYTES;
            bytes = if follows { bytes } else { 0 };
            follows
        };
        extents.chunk_by(follows).flat_map(move |run| match self.read_run(run) {
            Ok(bodies) => bodies.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    fn read_run(self, run: &[Extent]) -> Result<Vec<Vec<u8>>> {
        let name = run[0].name();
        let places: Vec<_> = run.iter().map(Extent::place).collect();
        let bodies = self.files.read_parts(name, &places)?.ok_or_else(|| self.missing(name))?;
        // mutant: backup_piece_checked
        let is_whole =
            run.iter().zip(&bodies).all(|(it, body)| it.checksum == self.checksum(name, body));
        ensure!(is_whole, self.damaged(name));
        Ok(bodies)
    }

    /// Reads one piece's parts of transactions.
    pub fn read_changes(self, extent: &Extent) -> Result<Vec<Transaction>> {
        let bodies = self.read_run(std::slice::from_ref(extent))?;
        codec::decode(&bodies[0]).ok().with_context(|| self.damaged(extent.name()))
    }

    /// Lists the pieces that lie within a [`Segment`] of an older format, and returns its size.
    pub(crate) fn index_old_segment(self, name: &str) -> Result<(Vec<Piece>, usize)> {
        let file = self.check(name)?;
        let index = || {
            let (mut rest, mut pieces) = (file.body(), Vec::new());
            let (_cutoff, count): (UnixMillis, usize) = codec::take(&mut rest)?;
            for _ in 0..count {
                let (shard, whole) = (codec::take(&mut rest)?, rest);
                let mut summary = Summary::default();
                for _ in 0..codec::take::<usize>(&mut rest)? {
                    summary = summary.and(Summary::of(&codec::take(&mut rest)?));
                }
                let offset =
                    |rest: &[u8]| (Checked::HEADER + file.body().len() - rest.len()) as u64;
                let body = &whole[..whole.len() - rest.len()];
                let extent = self.extent(name, offset(whole)..offset(rest), body);
                pieces.push(Piece { shard, extent, summary });
            }
            Ok::<_, Malformed>(pieces)
        };
        Ok((index().ok().with_context(|| self.damaged(name))?, file.size()))
    }
}
