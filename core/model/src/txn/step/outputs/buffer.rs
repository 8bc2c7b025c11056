//! The bytes of some outputs, which are their own until they are to be given to many.

use std::{ops::Deref, sync::Arc};

#[derive(Clone)]
pub enum Buffer {
    Own(Vec<u8>),
    Shared(Arc<[u8]>),
}

impl Buffer {
    #[inline(always)]
    pub fn to_mut(&mut self) -> &mut Vec<u8> {
        if let Buffer::Shared(_) = self {
            self.unshare();
        }
        let Buffer::Own(bytes) = self else { unreachable!("it has just been copied") };
        bytes
    }

    #[cold]
    fn unshare(&mut self) {
        *self = Buffer::Own(self.to_vec());
    }
}

impl Default for Buffer {
    #[inline]
    fn default() -> Buffer {
        Buffer::Own(Vec::new())
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        match self {
            Buffer::Own(bytes) => bytes,
            Buffer::Shared(bytes) => bytes,
        }
    }
}

impl PartialEq for Buffer {
    fn eq(&self, other: &Buffer) -> bool {
        **self == **other
    }
}

impl Eq for Buffer {}
