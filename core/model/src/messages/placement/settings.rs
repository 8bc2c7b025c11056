//! What an operator decides about the placement of a whole cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Property, ShardMap};

/// How many replicas a shard has, unless the operator asks for more.
pub const DEFAULT_REPLICAS: u8 = 3;

/// A new value for one setting.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// See [`Property::Replicas`].
    Replicas(u8),
    /// See [`Property::LeaderZones`].
    LeaderZones(Vec<String>),
    /// See [`Property::Maintenance`].
    Maintenance(u32),
}

impl Setting {
    /// Whether the map has this value.
    pub fn is_in(&self, map: &ShardMap) -> bool {
        match self {
            Setting::Replicas(count) => map.replication_factor() == usize::from(*count),
            Setting::LeaderZones(zones) => map.leader_zones() == zones,
            Setting::Maintenance(seconds) => {
                map.maintenance().unwrap_or_default().as_secs() == u64::from(*seconds)
            }
        }
    }
}

impl From<Setting> for Property {
    fn from(setting: Setting) -> Property {
        match setting {
            Setting::Replicas(count) => Property::Replicas(count),
            Setting::LeaderZones(zones) => Property::LeaderZones(zones),
            Setting::Maintenance(seconds) => Property::Maintenance(seconds),
        }
    }
}

impl ShardMap {
    /// How many replicas each shard should have, if there are enough nodes.
    pub fn replication_factor(&self) -> usize {
        let count = self.properties.find(|property| match property {
            Property::Replicas(count) => Some(*count),
            _ => None,
        });
        count.unwrap_or(DEFAULT_REPLICAS).into()
    }

    /// The zones in which shards should be led. With none, any node may lead.
    pub fn leader_zones(&self) -> &[String] {
        let zones = self.properties.find(|property| match property {
            Property::LeaderZones(zones) => Some(&zones[..]),
            _ => None,
        });
        zones.unwrap_or_default()
    }

    /// How long maintenance mode is to last, if it is on.
    pub fn maintenance(&self) -> Option<Duration> {
        self.properties.find(|property| match *property {
            Property::Maintenance(seconds @ 1..) => Some(Duration::from_secs(seconds.into())),
            _ => None,
        })
    }
}
