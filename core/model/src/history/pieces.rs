//! A scan's records in pieces, for a link that cannot carry all of them within a request's deadline.
//!
//! The shard keeps nothing between two pieces. It does the whole scan again, and says by a digest
//! which records it found. So pieces are joined only if they are of the same records, and the rest of
//! the report is as fresh as that of any other scan.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Position, QueryResult};
use crate::{
    Blob,
    codec::{self, Malformed},
    control::{ControlResponse, Page},
};

/// Which bytes of a scan's encoded result are wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRequest {
    /// A result of no more bytes than this is sent as it is.
    pub whole_up_to: u32,
    /// The first byte that is wanted.
    pub from: u32,
    /// The most that are wanted.
    pub length: u32,
}

/// Some bytes of a scan's encoded result, or of a page's encoded entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The length and the digest of all of the bytes.
    pub whole: (u32, u128),
    /// Where this piece begins among them.
    pub from: u32,
    /// The piece itself.
    pub bytes: Blob,
    /// See [`QueryResult::Records`]. It is not among the bytes, since it moves on while they stay the same.
    pub through: Position,
}

impl PieceRequest {
    /// The answer to this request, given that of its scan.
    pub fn cut(self, mut result: QueryResult) -> QueryResult {
        let size = codec::encoded_size(&result);
        let Some(through) = through_of(&mut result).filter(|_| size > self.whole_up_to as usize)
        else {
            return result;
        };
        let (through, mut all) = (std::mem::take(through), Vec::with_capacity(size));
        codec::encode_into(&result, &mut all);
        drop(result);
        QueryResult::Piece(self.of(&all, through))
    }

    /// The answer to this request, given the whole page of a snapshot.
    pub fn cut_page(self, mut page: Page) -> ControlResponse {
        if codec::encoded_size(&page.entries) <= self.whole_up_to as usize {
            return ControlResponse::Page(page);
        }
        let all = codec::encode(&std::mem::take(&mut page.entries));
        ControlResponse::PagePiece(Box::new(page), self.of(&all, Position::default()))
    }

    fn of(self, all: &[u8], through: Position) -> Box<Piece> {
        let rest = all.get(self.from as usize..).unwrap_or_default();
        let bytes = Blob::new(&rest[..rest.len().min(self.length as usize)]);
        let whole = (all.len() as u32, xxh3_128(all));
        Box::new(Piece { whole, from: self.from, bytes, through })
    }
}

impl Piece {
    /// Whether no bytes come after it.
    pub fn is_last(&self) -> bool {
        self.from as usize + self.bytes.len() >= self.whole.0 as usize
    }

    /// The result from which this piece was cut, given all of its bytes.
    pub fn join(&self, all: &[u8]) -> Result<QueryResult, Malformed> {
        let mut result = codec::decode(all)?;
        *through_of(&mut result).ok_or(Malformed::new("it has no records"))? = self.through;
        Ok(result)
    }
}

fn through_of(result: &mut QueryResult) -> Option<&mut Position> {
    match result {
        QueryResult::Run(run) => Some(&mut run.through),
        QueryResult::Records { through, .. } | QueryResult::Abridged { through, .. } => {
            Some(through)
        }
        _ => None,
    }
}
