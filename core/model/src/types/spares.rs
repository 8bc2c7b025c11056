//! Emptied vectors, kept so that the next turn need not allocate them.

const MOST: usize = 256;
const MAX_BYTES: usize = 2 << 10;

/// A bounded stock of small, empty vectors.
pub struct Spares<T>(Vec<Vec<T>>);

impl<T> Default for Spares<T> {
    fn default() -> Spares<T> {
        Spares(Vec::new())
    }
}

impl<T> Spares<T> {
    /// An empty vector with room for so many items.
    #[inline]
    pub fn take(&mut self, room: usize) -> Vec<T> {
        self.0.pop().filter(|it| it.capacity() >= room).unwrap_or_else(|| Vec::with_capacity(room))
    }

    /// Keeps a vector's memory, unless it is large or there is enough.
    #[inline]
    pub fn give(&mut self, mut used: Vec<T>) {
        if self.0.len() < MOST && used.capacity() * size_of::<T>() <= MAX_BYTES {
            used.clear();
            self.0.push(used);
        }
    }
}
