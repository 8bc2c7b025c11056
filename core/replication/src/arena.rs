//! The memory in which a follower keeps the bodies of small entries.
//!
//! A replica lets go of its entries in about the order in which they came. So they can share buffers, of
//! which only the oldest and the newest are partly unused.

use bytes::{Bytes, BytesMut};
use tallyport_model::prefetch_room;

use crate::limits::arena::{BUFFER_BYTES, MAX_SHARED_BYTES};

#[derive(Default)]
pub(crate) struct Arena(BytesMut);

impl Arena {
    /// Starts to fetch the room that a body of this length will take.
    #[inline]
    pub fn prefetch(&mut self, length: usize) {
        prefetch_room(self.0.spare_capacity_mut(), length + 63);
    }

    #[inline]
    pub fn copy(&mut self, body: &[u8]) -> Bytes {
        if body.len() > MAX_SHARED_BYTES {
            return Bytes::copy_from_slice(body);
        }
        if body.len() > self.0.capacity() {
            self.0 = BytesMut::with_capacity(BUFFER_BYTES);
        }
        self.0.extend_from_slice(body);
        self.0.split().freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_body_keeps_its_bytes_whatever_comes_after_it() {
        let mut arena = Arena::default();
        let bodies = (0..200).map(|nth| vec![nth as u8; nth * 17]);
        let copies: Vec<_> = bodies.clone().map(|body| arena.copy(&body)).collect();
        assert!(bodies.eq(copies));
    }
}
