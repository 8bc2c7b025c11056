//! Notices a disk that has stopped answering a worker's loads, though it may still write.
//!
//! Only the oldest open load is timed, and only from when it became the oldest. The disk starts loads
//! in order, so a long queue that moves counts for nothing, while one load that hangs is found however
//! many others pass it. A load stays open when its leadership ends, so the disk is taken to hang until
//! it does answer.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{GroupId, Instant, ReplicaId};

use crate::limits::read_watch::MAX_STEP;

#[derive(Default)]
pub(crate) struct ReadWatch {
    /// The leaders bound their loads, and a disk that hangs soon has no leaders.
    open: VecDeque<Load>,
    /// The oldest at the last look, when that was, and how long it had then waited.
    timed: Option<(Load, Instant, Duration)>,
}

type Load = (GroupId, ReplicaId, u64);

impl ReadWatch {
    pub fn note_asked(&mut self, load: Load) {
        self.open.push_back(load);
    }

    pub fn note_answered(&mut self, load: Load) {
        if let Some(place) = self.open.iter().position(|&it| it == load) {
            self.open.remove(place);
        }
    }

    /// A load that meets damage gets no other answer.
    pub fn note_damage(&mut self, group: GroupId) {
        self.open.retain(|&(of, ..)| of != group);
    }

    /// How long the oldest load has waited. Ask a few times a second.
    pub fn look(&mut self, now: Instant) -> Duration {
        let oldest = self.open.front().copied();
        let waited = match self.timed {
            Some((load, at, waited)) if Some(load) == oldest => waited + (now - at).min(MAX_STEP),
            _ => Duration::ZERO,
        };
        self.timed = oldest.map(|load| (load, now, waited));
        waited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait after ten seconds, in each quarter of which one of a hundred loads is answered.
    fn wait(first_answered: u64) -> Duration {
        let (mut watch, load) = (ReadWatch::default(), |nth| (GroupId(0), ReplicaId(1), nth));
        (0..100).for_each(|nth| watch.note_asked(load(nth)));
        let look = |nth| {
            watch.note_answered(load(first_answered + nth));
            watch.look(Instant(nth * 250_000_000))
        };
        (0..=40).map(look).max().unwrap()
    }

    #[test]
    fn a_queue_that_moves_does_not_wait_but_a_load_that_is_passed_does() {
        assert_eq!([wait(0), wait(1)], [Duration::ZERO, Duration::from_secs(10)]);
    }

    #[test]
    fn a_pause_of_the_process_is_not_a_wait() {
        let mut watch = ReadWatch::default();
        watch.note_asked((GroupId(0), ReplicaId(1), 1));
        watch.look(Instant(0));
        assert_eq!(watch.look(Instant(60_000_000_000)), MAX_STEP);
    }
}
