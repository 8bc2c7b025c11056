//! The slots of a sample of a shard's latest requests, by which a busy shard is divided.

use std::ops::Range;

use tallyport_model::{Slot, records::ToShardRef};

use crate::limits::load_sample::{LEAST_SHARE, ONE_IN, SAMPLES};

#[derive(Default)]
pub struct LoadSample {
    slots: Vec<Slot>,
    requests: usize,
}

impl LoadSample {
    #[inline]
    pub fn note(&mut self, message: &ToShardRef) {
        let steps = match message {
            ToShardRef::Prepare(it) => &it.steps,
            ToShardRef::Decide(it) => &it.steps,
            ToShardRef::Read(it) => &it.steps,
            ToShardRef::ReadBatch(it) => &it.steps,
            _ => return,
        };
        self.requests += 1;
        if self.requests.is_multiple_of(ONE_IN) && !steps.is_empty() {
            let number = self.requests / ONE_IN;
            let slot = steps.iter().nth(number % steps.len()).expect("it has so many").slot();
            match self.slots.len() < SAMPLES {
                true => self.slots.push(slot),
                false => self.slots[number % SAMPLES] = slot,
            }
        }
    }

    /// The slot that divides the requests for the `owned` slots most evenly. There is none while the
    /// sample is incomplete, or if one slot has nearly all of them.
    pub fn median(&self, owned: Range<Slot>) -> Option<Slot> {
        if self.slots.len() < SAMPLES || !self.slots.iter().all(|slot| owned.contains(slot)) {
            return None;
        }
        let mut slots = self.slots.clone();
        slots.sort_unstable();
        let least = SAMPLES / LEAST_SHARE;
        let gaps = (least..=SAMPLES - least).filter(|&place| slots[place - 1] < slots[place]);
        let place = gaps.min_by_key(|place| place.abs_diff(SAMPLES / 2))?;
        Some(Slot(slots[place - 1].0.midpoint(slots[place].0) + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn median(shares: &[(u16, usize)]) -> Option<u16> {
        let slots = shares.iter().flat_map(|&(slot, count)| vec![Slot(slot); count]).collect();
        LoadSample { slots, requests: 0 }.median(Slot(0)..Slot(1000)).map(|it| it.0)
    }

    #[test]
    fn a_shard_is_divided_between_its_busiest_slots_and_never_for_the_sake_of_one() {
        assert_eq!(median(&[(10, 120), (11, 120), (900, 16)]), Some(11));
        assert_eq!(median(&[(10, 56), (20, 200)]), Some(16));
        assert_eq!(median(&[(10, 15), (20, 226), (30, 15)]), None);
        assert_eq!(median(&[(10, 50), (20, 50)]), None);
        assert_eq!(median(&[(10, 128), (2000, 128)]), None);
    }
}
