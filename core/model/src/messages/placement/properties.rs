//! The part of the shard map that can grow without a change of format.
//!
//! A map and a delta are stored with their fields in a fixed order, so neither can gain one. Their
//! properties are left out of that encoding, and whatever stores or sends one puts them after it.

use std::{mem, sync::Arc};

use serde::{Deserialize, Serialize};

/// One setting or piece of state of the whole cluster. It is stored, so a new variant goes last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Property {
    /// How many replicas each shard should have.
    Replicas(u8),
    /// The zones in which shards should be led. With none, any node may lead.
    LeaderZones(Vec<String>),
    /// Which nodes share shards.
    Cells(super::Cells),
    /// Which forms of messages and stored data may be used.
    ClusterVersion(crate::version::ClusterVersion),
    /// The splits that have begun.
    Splits(super::Splits),
    /// An operator chose the number of shards, for a cluster of so many nodes.
    ShardsChosenFor(u16),
    /// Maintenance mode lasts for this many seconds. With zero, it is off.
    Maintenance(u32),
    /// Which tables the latest editions of the users were.
    RecentEditions(crate::users::RecentEditions),
    /// Whether the members run on more than one kernel, as far as the planner could last tell.
    SpansMachines(bool),
    /// How many shards the cluster took over from each earlier history.
    InheritedShards(super::InheritedShards),
    /// Whether a restore keeps the cluster shut, as far as the planner could last tell.
    ShutForRestore(bool),
    /// The nodes that the planner keeps from leading, because their work has waited for a core.
    WeakNodes(Vec<crate::NodeId>),
}

/// At most one [`Property`] of each variant. One that is missing has its default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Properties(Vec<Arc<Property>>);

impl Properties {
    /// Whether none is set.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What `select` takes from the property that it recognises.
    pub fn find<'a, T>(&'a self, select: impl Fn(&'a Property) -> Option<T>) -> Option<T> {
        self.0.iter().find_map(|property| select(property))
    }

    /// Adds a property, in place of any other of its variant.
    pub fn set(&mut self, property: impl Into<Arc<Property>>) {
        let property = property.into();
        let variant = mem::discriminant(&*property);
        match self.0.iter_mut().find(|held| mem::discriminant(&***held) == variant) {
            Some(held) => *held = property,
            None => self.0.push(property),
        }
    }

    /// Sets each of `changes`.
    pub fn update(&mut self, changes: &Properties) {
        changes.0.iter().for_each(|property| self.set(property.clone()));
    }
}

impl super::ShardMap {
    /// Whether the cluster counts as having several machines, and so several wall clocks.
    ///
    /// A map of cluster version 1 never says. It counts as having several until every member has named
    /// the same kernel, since containers that share a clock would otherwise each have a vote.
    pub fn spans_machines(&self) -> bool {
        let recorded = self.properties.find(|property| match property {
            Property::SpansMachines(spans) => Some(*spans),
            _ => None,
        });
        let would_record = |property: &Arc<Property>| match **property {
            Property::ClusterVersion(version) => version.active > crate::version::Version::FIRST,
            _ => false,
        };
        // mutant: old_map_spans_machines
        recorded.unwrap_or_else(|| !self.properties.0.iter().any(would_record))
    }

    /// The nodes that are kept from leading for want of a core. They count as slow.
    pub fn weak_nodes(&self) -> &[crate::NodeId] {
        let nodes = self.properties.find(|property| match property {
            Property::WeakNodes(nodes) => Some(&nodes[..]),
            _ => None,
        });
        nodes.unwrap_or_default()
    }

    /// Whether the cluster is known to be a standby, or to be in the middle of a restore.
    pub fn is_shut_for_restore(&self) -> bool {
        self.properties.0.iter().any(|it| **it == Property::ShutForRestore(true))
    }
}

/// Encodes a map in a message, with its properties.
pub(super) mod whole_map {
    use serde::{Deserializer, Serializer};

    use super::{super::ShardMap, *};

    pub fn serialize<S: Serializer>(map: &Arc<ShardMap>, to: S) -> Result<S::Ok, S::Error> {
        (map, &map.properties).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<ShardMap>, D::Error> {
        let (map, properties) = Deserialize::deserialize(from)?;
        Ok(Arc::new(ShardMap { properties, ..map }))
    }
}

/// Encodes deltas in a message, with their properties.
pub(super) mod whole_deltas {
    use serde::{Deserializer, Serializer};

    use super::{super::Delta, *};

    pub fn serialize<S: Serializer>(deltas: &[Arc<Delta>], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(deltas.iter().map(|delta| (delta, &delta.properties)))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Arc<Delta>>, D::Error> {
        let deltas = Vec::deserialize(from)?.into_iter();
        Ok(deltas.map(|(delta, properties)| Arc::new(Delta { properties, ..delta })).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{Delta, Message},
        *,
    };
    use crate::{ClusterId, codec};

    #[test]
    fn a_delta_s_properties_cross_the_wire_and_count_in_its_stamp() {
        let mut delta = Delta::default();
        let plain_stamp = delta.stamp();
        assert_eq!(plain_stamp, xxhash_rust::xxh3::xxh3_64(&codec::encode(&delta)));
        delta.properties.set(Property::Replicas(3));
        delta.properties.set(Property::Replicas(5));
        assert_eq!(delta.properties.0, [Arc::new(Property::Replicas(5))]);
        assert_ne!(delta.stamp(), plain_stamp);

        let sent = vec![Arc::new(delta)];
        let (cluster, quiet_period) = (ClusterId(1), Default::default());
        let bytes =
            codec::encode(&Message::Changes { cluster, deltas: sent.clone(), quiet_period });
        let received = codec::decode(&bytes).unwrap();
        assert!(matches!(received, Message::Changes { deltas, .. } if deltas == sent));
    }
}
