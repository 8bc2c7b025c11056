//! The modes in which a lock can be held, and which of them are compatible.

/// How a lock is held or wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    /// On a hash, by one that reads some of its fields. Textbooks call this intention shared.
    ReadField,
    /// On a hash, by one that writes some of its fields: intention exclusive.
    WriteField,
    /// The value must not change.
    Read,
    /// A counter must stay within bounds.
    Bound,
    /// A counter is added to, and perhaps must stay within bounds too.
    Add,
    /// A counter is added to and its value returned, or a string is set, by attempts that all have the same anchor.
    /// See [`delegation`](crate::txn::delegation).
    Delegated,
    Exclusive,
}

impl Mode {
    pub const ALL: [Mode; 7] = [
        Mode::ReadField,
        Mode::WriteField,
        Mode::Read,
        Mode::Bound,
        Mode::Add,
        Mode::Delegated,
        Mode::Exclusive,
    ];

    /// The mode for steps that need the exact value.
    #[inline]
    pub fn unshared(writes: bool) -> Mode {
        if writes { Mode::Exclusive } else { Mode::Read }
    }

    /// The mode for steps that only add to a counter or keep it within bounds.
    #[inline]
    pub fn on_counter(writes: bool) -> Mode {
        if writes { Mode::Add } else { Mode::Bound }
    }

    /// The mode on a hash for steps that name some of its fields.
    #[inline]
    pub fn on_hash(writes: bool) -> Mode {
        if writes { Mode::WriteField } else { Mode::ReadField }
    }

    #[inline]
    pub fn writes(self) -> bool {
        matches!(self, Mode::WriteField | Mode::Add | Mode::Delegated | Mode::Exclusive)
    }

    /// Whether the two cannot be held together, unless both belong to one delegation.
    #[inline]
    pub fn conflicts_with(self, other: Mode) -> bool {
        self.interferes_with(other) && !(self.is_on_counter() && other.is_on_counter())
    }

    /// Whether one of the two changes what the other depends on. Two modes on a counter may do so
    /// and still be held together, if escrow allows it.
    #[inline]
    pub fn interferes_with(self, other: Mode) -> bool {
        (self.writes() || other.writes()) && !(self.is_on_hash() && other.is_on_hash())
    }

    #[inline]
    pub fn is_on_counter(self) -> bool {
        matches!(self, Mode::Bound | Mode::Add)
    }

    #[inline]
    pub fn is_on_hash(self) -> bool {
        matches!(self, Mode::ReadField | Mode::WriteField)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_matrix_of_conflicts() {
        let row = |mode: Mode| -> String {
            Mode::ALL
                .iter()
                .map(|&other| if mode.conflicts_with(other) { 'x' } else { '.' })
                .collect()
        };
        let expected =
            ["....xxx", "..xxxxx", ".x..xxx", ".x...xx", "xxx..xx", "xxxxxxx", "xxxxxxx"];
        assert_eq!(Mode::ALL.map(row), expected);
    }
}
