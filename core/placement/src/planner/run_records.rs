//! The map's record of each node's latest run, and the swap by which a node begins another.
//!
//! The records are rows of the map's group, but no part of the map. So a restart makes no new
//! version, and nothing about it travels to the other nodes.
//!
//! Every answer waits for an entry that was proposed after its question. A planner that has been
//! deposed would otherwise refuse a good disk, on the strength of a record that is out of date.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    NodeId, coverage,
    placement::{Message, RunRequest},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RunRecord {
    run: u64,
    /// Whether it took the place of another, and so was checked against that.
    has_predecessor: bool,
}

#[cfg(test)]
tallyport_golden::stored_types!(RunRecord);

#[derive(Default)]
pub(super) struct RunRecords {
    /// With the swaps that have yet to commit.
    latest: BTreeMap<NodeId, RunRecord>,
    /// The answers that wait for the next entry. A node whose answer is displaced asks again.
    unproposed: BTreeMap<NodeId, Message>,
    /// The answers that wait for entries which have been proposed, by entry.
    proposed: VecDeque<(u64, NodeId, Message)>,
}

impl RunRecords {
    pub fn load(&mut self, node: NodeId, record: RunRecord) {
        self.latest.insert(node, record);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.latest.remove(&node);
        self.unproposed.remove(&node);
    }

    /// Records the run, unless the node's disk does not name the one before. Returns whether it has.
    pub fn swap(
        &mut self,
        node: NodeId,
        &RunRequest { run, ref earlier, .. }: &RunRequest,
    ) -> bool {
        let latest = self.latest.entry(node).or_insert(RunRecord { run, has_predecessor: false });
        // mutant: run_not_swapped
        let is_current = latest.run == run || earlier.contains(&latest.run);
        let answer = if is_current {
            let has_predecessor = latest.has_predecessor || latest.run != run;
            *latest = RunRecord { run, has_predecessor };
            Message::RunRecorded { run, has_predecessor }
        } else {
            coverage::reached("placement: a disk does not name its node's latest run");
            Message::RunRefused { run }
        };
        self.unproposed.insert(node, answer);
        is_current
    }

    pub fn has_unproposed(&self) -> bool {
        !self.unproposed.is_empty()
    }

    /// The records that entry `batch` must write.
    pub fn propose(&mut self, batch: u64) -> Vec<(NodeId, RunRecord)> {
        let answers = mem::take(&mut self.unproposed);
        let records = answers.keys().map(|node| (*node, self.latest[node])).collect();
        self.proposed.extend(answers.into_iter().map(|(node, answer)| (batch, node, answer)));
        records
    }

    /// The answers that may be sent, now that the entries through `batch` have committed.
    pub fn committed(&mut self, batch: u64) -> impl Iterator<Item = (NodeId, Message)> {
        let count = self.proposed.iter().take_while(|(entry, ..)| *entry <= batch).count();
        self.proposed.drain(..count).map(|(_, node, answer)| (node, answer))
    }
}
