//! Raises the [cluster version](ClusterVersion): first what is required, and then what is active.

use tallyport_model::{
    Instant, NodeId, coverage,
    placement::Property,
    version::{ClusterVersion, Version},
};

use super::Planner;

impl Planner {
    /// Requires version `to`, if every member is running a release that speaks it.
    pub(super) fn require_version(&mut self, to: Version, now: Instant) {
        let version = self.map_store.draft().cluster_version();
        let speaks =
            |node| self.liveness.is_reporting(node, now) && self.liveness.node(node).speaks >= to;
        // mutant: finalize_with_an_older_node
        if to > version.required && self.remaining_members().all(speaks) {
            let version = ClusterVersion { required: to, ..version };
            self.map_store.set_property(Property::ClusterVersion(version));
        }
    }

    /// Makes the required version active, once every member's disk would refuse an older release.
    pub(super) fn activate_version(&mut self) {
        let ClusterVersion { required, active } = self.map_store.draft().cluster_version();
        let has_saved = |node| self.liveness.node(node).requires >= required;
        // mutant: active_before_saved
        if active < required && self.remaining_members().all(has_saved) {
            coverage::reached("placement: the cluster version rises");
            self.map_store.set_property(Property::ClusterVersion(ClusterVersion::at(required)));
        }
    }

    /// The members that may ever take part again.
    fn remaining_members(&self) -> impl Iterator<Item = NodeId> {
        let members = self.map_store.draft().members.iter();
        members.filter(|(_, member)| !member.role.is_gone()).map(|(&node, _)| node)
    }
}
