//! Answers `tallyport upgrade finalize`, which asks again until the node's own map has the new version.

use tallyport_model::{
    placement::{AdminAnswer, Message, ShardMap},
    version::Version,
};

use crate::{heartbeater::Heartbeater, outbox::Outbox};

/// Takes the cluster one step towards version `to`.
pub(crate) fn serve(
    to: Version,
    map: &ShardMap,
    heartbeater: &Heartbeater,
    out: &mut Outbox,
) -> AdminAnswer {
    let version = map.cluster_version();
    if to <= version.active {
        AdminAnswer::Configured
    } else if to > heartbeater.release.speaks {
        AdminAnswer::Refused(format!("this node's release does not speak version {to}"))
    } else if to <= version.required {
        AdminAnswer::Waiting(format!("waiting for every node to save version {to}"))
    } else {
        heartbeater.send_to_planner(map, Message::Finalize { cluster: map.cluster, to }, out);
        AdminAnswer::Waiting(format!("waiting for every node to say that it speaks version {to}"))
    }
}
