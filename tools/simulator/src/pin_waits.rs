//! The time that moves spend waiting for clients' snapshots, which does not count against a recovery.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{GroupId, placement::Status};

use crate::{
    cluster::Cluster,
    rng::{Time, seconds},
};

/// How long a leader that is moved only for balance may wait for the snapshots that it holds.
const PIN_PATIENCE: Duration = seconds(30);

#[derive(Default)]
pub struct PinWaits {
    /// When a move of each shard was first found waiting.
    began: BTreeMap<GroupId, Time>,
    /// The time of the last poll, and the moves that were waiting then.
    last: (Time, Vec<GroupId>),
    /// Waits that overlap count once.
    pub excused: Duration,
}

impl PinWaits {
    /// Excuses the time since the last poll if one move has waited at both, and still may.
    pub fn note(&mut self, now: Time, waiting: Vec<GroupId>) {
        for &it in &waiting {
            self.began.entry(it).or_insert(now);
        }
        let (polled, waited) = &self.last;
        if waiting.iter().any(|it| waited.contains(it) && now - self.began[it] <= PIN_PATIENCE) {
            self.excused += now - *polled;
        }
        self.last = (now, waiting);
    }
}

/// Whether it is healthy, or else a move is under way, every shard serves, and no more are short of a
/// replica than are moving.
pub fn is_healthy_but_for_moves(status: &Status) -> bool {
    let shards = &status.shards;
    status.healthy
        || shards.moving >= shards.under_replicated.max(1)
            && shards.unavailable + shards.stalled == 0
}

impl Cluster {
    /// The shards whose moves lack only the removal of a leader which holds a pin.
    pub fn moves_that_await_pins(&self) -> Vec<GroupId> {
        let Some(map) = self.map.as_ref().filter(|_| !self.pinners.is_empty()) else {
            return Vec::new();
        };
        let threads = self.machines.iter().flat_map(|it| &it.process).flat_map(|it| &it.threads);
        let replicas = threads.flat_map(|it| it.worker.report().replicas);
        let waiting = replicas.filter_map(|it| {
            let (leading, target) = (it.leading?, &map.groups.get(&it.group)?.target);
            let waits = it.shard?.pins > 0
                && !target.contains(&it.replica)
                && target.iter().all(|replica| leading.caught_up.contains(replica));
            waits.then_some(it.group)
        });
        waiting.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls each second for 100 seconds. Each shard's move waits from one second until another.
    fn excused(waits: &[(u16, u64, u64)]) -> u64 {
        let mut pin_waits = PinWaits::default();
        for now in 0..100 {
            let waiting = waits.iter().filter(|&&(_, from, until)| (from..=until).contains(&now));
            let waiting = waiting.map(|&(shard, ..)| GroupId(shard)).collect();
            pin_waits.note(Time::default() + seconds(now), waiting);
        }
        pin_waits.excused.as_secs()
    }

    #[test]
    fn each_move_is_excused_for_as_long_as_it_waits_but_only_for_half_a_minute() {
        assert_eq!(excused(&[]), 0);
        assert_eq!(excused(&[(0, 5, 15)]), 10);
        assert_eq!(excused(&[(0, 5, 99)]), 30);
        assert_eq!(excused(&[(0, 0, 20), (0, 40, 60)]), 20);
        assert_eq!(excused(&[(0, 0, 30), (1, 10, 40)]), 40);
        assert_eq!(excused(&[(0, 0, 30), (1, 31, 61)]), 60);
    }
}
