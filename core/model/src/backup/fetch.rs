//! Fetching a backup's page in pieces, for a link that cannot carry all of it within a deadline.
//!
//! The shard reads the whole page again for each piece, and names its contents by a digest. Pieces
//! are joined only under one digest, and all else is taken from the last answer. So the result is
//! exactly what the last request would have brought if it had asked for the whole page.

use crate::{
    codec::{self, Malformed},
    control::{ControlRequest, ControlResponse, Page},
    history::{Piece, PieceRequest, QueryResult},
};

/// The request for one page of a backup, and the pieces of it that have come.
pub struct PageFetch {
    request: ControlRequest,
    /// The length and the digest of what `bytes` is the start of.
    whole: (u32, u128),
    bytes: Vec<u8>,
}

impl PageFetch {
    /// Takes an `Export` or a [`changes_request`](super::changes_request).
    pub fn new(request: ControlRequest) -> PageFetch {
        PageFetch { request, whole: Default::default(), bytes: Vec::new() }
    }

    /// What to ask for next: at most about so many bytes, or else the whole page.
    pub fn request(&self, length: Option<u32>) -> ControlRequest {
        let from = self.bytes.len() as u32;
        let piece = length.map(|length| PieceRequest { whole_up_to: length, from, length });
        match (self.request.clone(), piece) {
            (ControlRequest::Export(it), Some(piece)) => ControlRequest::ExportPiece(it, piece),
            (ControlRequest::History(it), Some(piece)) => ControlRequest::HistoryPiece(it, piece),
            (request, _) => request,
        }
    }

    /// Takes an answer, and returns the answer to the whole request unless more pieces are needed.
    pub fn add(&mut self, response: ControlResponse) -> Result<Option<ControlResponse>, Malformed> {
        Ok(match response {
            ControlResponse::PagePiece(page, piece) => {
                let entries = self.complete(&piece).map(|all| codec::decode(&all)).transpose()?;
                entries.map(|entries| ControlResponse::Page(Page { entries, ..*page }))
            }
            ControlResponse::History(mut report) => {
                if let QueryResult::Piece(piece) = &report.result {
                    let Some(all) = self.complete(piece) else { return Ok(None) };
                    report.result = piece.join(&all)?;
                }
                Some(ControlResponse::History(report))
            }
            other => Some(other),
        })
    }

    /// Returns all of the bytes, if this piece was the last.
    fn complete(&mut self, piece: &Piece) -> Option<Vec<u8>> {
        // mutant: backup_piece_digest
        if self.whole != piece.whole {
            (self.whole, self.bytes) = (piece.whole, Vec::new());
        }
        if piece.from as usize == self.bytes.len() {
            self.bytes.extend_from_slice(&piece.bytes);
        }
        (self.bytes.len() >= self.whole.0 as usize).then(|| std::mem::take(&mut self.bytes))
    }
}
