//! Where a command that reads before it writes stands in wound-wait's one order.

use super::{Claimant, Op, Step, UnixMillis};
use crate::Timestamp;

const NANOS_PER_MILLI: u64 = 1_000_000;

impl Claimant {
    /// A command whose first read was at this timestamp. `serial` must be evenly spread.
    pub fn new(first_read: Timestamp, serial: u64) -> Claimant {
        Claimant { began: (first_read.0 / NANOS_PER_MILLI) as UnixMillis, serial }
    }

    /// The command for which these steps hold reservations, if they hold any.
    #[inline]
    pub fn of(steps: &[Step]) -> Option<Claimant> {
        if let Op::Reserve(it) = &steps.first()?.op { Some(it.claimant) } else { None }
    }

    /// What a transaction's first start is compared with. It keeps the order of claimants, and spreads
    /// them over their millisecond, since a first start also names a transaction.
    pub fn priority(self) -> Timestamp {
        let nanos = (u128::from(self.serial) * u128::from(NANOS_PER_MILLI)) >> u64::BITS;
        let began = (self.began.max(0) as u64).saturating_mul(NANOS_PER_MILLI);
        Timestamp(began.saturating_add(nanos as u64))
    }
}
