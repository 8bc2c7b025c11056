//! How a large cluster is divided into cells, which are the sets of nodes that share shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Property, ShardMap};
use crate::{GroupId, NodeId};

/// Which cell each node is in, and in which each shard should have its replicas. Cells are numbered
/// from zero. A cluster of one cell lists nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cells {
    /// The cell of each node that has been given one.
    pub of_node: BTreeMap<NodeId, u16>,
    /// The cell of each shard, in order.
    pub of_shard: Vec<u16>,
}

impl Cells {
    /// Whether a replica of this group on this node would be outside the group's cell.
    pub fn is_stray(&self, group: GroupId, node: NodeId) -> bool {
        let home = self.of_shard.get(usize::from(group.0));
        home.is_some() && self.of_node.get(&node) != home
    }
}

impl ShardMap {
    /// The cluster's cells.
    pub fn cells(&self) -> &Cells {
        static ONE_CELL: Cells = Cells { of_node: BTreeMap::new(), of_shard: Vec::new() };
        let cells = self.properties.find(|property| match property {
            Property::Cells(cells) => Some(cells),
            _ => None,
        });
        cells.unwrap_or(&ONE_CELL)
    }
}
