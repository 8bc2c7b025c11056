//! Answers `tallyport split`, which asks again and again until it is told that it is done.

use tallyport_model::{
    Slot, SlotRange,
    placement::{AdminAnswer, Message, ShardMap},
};

use crate::{heartbeater::Heartbeater, outbox::Outbox};

/// Takes the split that makes `at` the first slot of a shard one step on.
pub(crate) fn serve(
    at: Slot,
    map: &ShardMap,
    heartbeater: &Heartbeater,
    out: &mut Outbox,
) -> AdminAnswer {
    if !SlotRange::ALL.can_split_at(at) {
        return AdminAnswer::Refused(format!("give a slot from 1 to {}", SlotRange::ALL.last.0));
    }
    let planned = map.slots_with(u16::MAX);
    let shard = planned.owner(at);
    match planned.range(shard).is_some_and(|range| range.first == at) {
        true if shard.0 < map.shards => AdminAnswer::Split(shard),
        true => AdminAnswer::Splitting,
        false => {
            heartbeater.send_to_planner(map, Message::Split { cluster: map.cluster, at }, out);
            AdminAnswer::Waiting(format!(
                "shard {} can begin to split once the shard map's group has a leader, and all of the \
                 shard's replicas are up, at rest and on disks with room for a copy of it",
                shard.0
            ))
        }
    }
}
