//! The latest time that any script is known to have been told, so that no later script is told an earlier one.
//!
//! It is a Lamport clock. Each frame carries it, so it follows a commit to its leader, to that leader's
//! successor, and to whoever reads the key next. Unlike a hybrid clock, it counts only while it is near
//! the agreed time, so it cannot keep `TIME` ahead once a fast clock has been put right.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use crate::{Timestamp, wall_time::AGREEMENT};

/// `TIME` shows nothing finer.
const TICK: Duration = Duration::from_micros(1);

/// All of a node's workers share one, since a session's request may be coordinated by another worker.
#[derive(Debug, Clone, Default)]
pub struct ToldTime(Arc<AtomicU64>);

impl ToldTime {
    /// The time to tell, given this node's `reading` and the `latest` that the agreed time can be. Scripts
    /// name things by the time, so it does not stand still while a faster clock is ahead.
    pub(crate) fn tell(&self, reading: Timestamp, latest: Timestamp) -> Timestamp {
        let next = |told| credible(told, latest).map_or(reading, |it| reading.max(it + TICK));
        let before = self.0.fetch_update(SeqCst, SeqCst, |told| Some(next(told).0));
        next(before.unwrap_or_else(|told| told))
    }

    /// Takes in what another node has passed on.
    pub(crate) fn hear(&self, theirs: Timestamp, latest: Timestamp) {
        if credible(theirs.0, latest).is_some() {
            let is_later = |told| credible(told, latest) < Some(theirs);
            _ = self.0.fetch_update(SeqCst, SeqCst, |told| is_later(told).then_some(theirs.0));
        }
    }

    /// The told time, unless every clock that agrees with the others has passed it.
    pub(crate) fn recent(&self, earliest: Timestamp, latest: Timestamp) -> Option<Timestamp> {
        credible(self.0.load(SeqCst), latest).filter(|&told| told + AGREEMENT > earliest)
    }
}

fn credible(told: u64, latest: Timestamp) -> Option<Timestamp> {
    Some(Timestamp(told)).filter(|&it| told > 0 && it <= latest + AGREEMENT)
}

/// What a frame says of the wall time, in 64 bits.
///
/// | top two bits | the rest |
/// |---|---|
/// | 00 | `own` |
/// | 01 | 20 bits of microseconds from half a second before `own` to `told`, and 42 bits of `own` |
/// | 10 | `told` in microseconds, from a node whose own clock is too far from it to be worth hearing |
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SentTimes {
    /// The sender's own wall clock, to the millisecond.
    pub own: Option<Timestamp>,
    /// Its recent [`ToldTime`], to the microsecond.
    pub told: Option<Timestamp>,
}

const FORM_SHIFT: u32 = 62;
const OWN_BITS: u32 = 42;
const SPAN_MICROS: u64 = 1 << (FORM_SHIFT - OWN_BITS);

impl SentTimes {
    /// The bits for a frame.
    pub fn pack(own: Timestamp, told: Option<Timestamp>) -> u64 {
        let own = own.0 / 1_000_000;
        let Some(told) = told.map(|it| it.0 / 1000) else { return own };
        match (told + SPAN_MICROS / 2).checked_sub(own * 1000) {
            Some(lead) if lead < SPAN_MICROS && own < 1 << OWN_BITS => {
                1 << FORM_SHIFT | lead << OWN_BITS | own
            }
            _ => 2 << FORM_SHIFT | told,
        }
    }

    /// Whether the bits have only the sender's own clock. Of two such, the greater is the later.
    #[inline]
    pub fn has_only_own(bits: u64) -> bool {
        bits >> FORM_SHIFT == 0
    }

    /// What those bits say.
    pub fn unpack(bits: u64) -> SentTimes {
        let rest = bits % (1 << FORM_SHIFT);
        let (own, told) = match bits >> FORM_SHIFT {
            0 => (Some(rest), None),
            1 => {
                let (own, lead) = (rest % (1 << OWN_BITS), rest >> OWN_BITS);
                (Some(own), (own * 1000 + lead).checked_sub(SPAN_MICROS / 2))
            }
            _ => (None, Some(rest)),
        };
        SentTimes {
            own: own.map(|millis| Timestamp(millis.saturating_mul(1_000_000))),
            told: told.map(|micros| Timestamp(micros.saturating_mul(1000))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(micros: i64) -> Timestamp {
        Timestamp((1_800_000_000_000_000 + micros) as u64 * 1000)
    }

    #[test]
    fn a_told_time_arrives_whatever_its_senders_own_clock_shows() {
        for (own, is_sent) in
            [(at(0), true), (at(500_000), true), (at(-500_000), true)].into_iter().chain(
                [at(600_000), at(-600_000), Timestamp(0), Timestamp(u64::MAX)]
                    .map(|it| (it, false)),
            )
        {
            let told = Some(at(123));
            let expected = SentTimes { own: is_sent.then_some(own), told };
            assert_eq!(SentTimes::unpack(SentTimes::pack(own, told)), expected);
        }
        assert_eq!(SentTimes::pack(at(0), None), at(0).0 / 1_000_000);
    }

    #[test]
    fn the_time_moves_on_from_a_faster_clock_until_that_is_shown_to_be_wrong() {
        let told = ToldTime::default();
        told.hear(at(80_000), at(0));
        told.hear(at(70_000), at(0));
        told.hear(at(900_000), at(0));
        assert_eq!([0, 0].map(|now| told.tell(at(now), at(now))), [at(80_001), at(80_002)]);
        assert_eq!(told.recent(at(100_000), at(100_000)), Some(at(80_002)));
        assert_eq!(told.recent(at(600_000), at(600_000)), None);
        // Every clock is set back by a second.
        assert_eq!(told.tell(at(-1_000_000), at(-1_000_000)), at(-1_000_000));
    }
}
