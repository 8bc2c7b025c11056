//! The flood, by which every node learns where the links differ from the layout, and which run of each
//! node it hears.
//!
//! ```text
//! report   node: u64 | version: u64 | run: u64 | withdrawn: u8 | dead links: u16 | their peers |
//!          the peers of extra links
//! ```
//!
//! Each node keeps the latest report of every other, and passes on those that are new to it. A new
//! connection is told them all. So a node that has restarted hears its own last report, and outbids it.

use std::collections::BTreeMap;

use tallyport_model::{HashMap, NodeId, codec::Malformed};

use crate::{
    limits::{MAX_REPORTED_LINKS, MAX_REPORTERS, PACKET_BYTES},
    packet::{Item, take},
};

type Peer = [u8; size_of::<NodeId>()];

/// What one node says of its own links. It speaks only for the way out: the peer reports the way back.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Report<'a> {
    /// Two runs of a node may use one version. Their lists then decide, so that all nodes agree.
    version: u64,
    run: u64,
    /// It has no layout, or a stale one, so it may know no way beyond its own peers.
    pub is_withdrawn: bool,
    dead: &'a [Peer],
    extra: &'a [Peer],
}

impl Report<'_> {
    fn parse(mut bytes: &[u8]) -> Result<(NodeId, Report<'_>), Malformed> {
        let node = NodeId(u64::from_le_bytes(take(&mut bytes)?));
        let version = u64::from_le_bytes(take(&mut bytes)?);
        let run = u64::from_le_bytes(take(&mut bytes)?);
        let is_withdrawn = take(&mut bytes)? != [0];
        let count = u16::from_le_bytes(take(&mut bytes)?);
        let (peers, rest) = bytes.as_chunks();
        match peers.split_at_checked(count.into()) {
            Some((dead, extra)) if rest.is_empty() && peers.len() <= 2 * MAX_REPORTED_LINKS => {
                Ok((node, Report { version, run, is_withdrawn, dead, extra }))
            }
            _ => Err(Malformed::new("a report of links has the wrong length")),
        }
    }

    /// Whether the fixed link to `peer` does not work.
    pub fn is_dead(&self, peer: NodeId) -> bool {
        self.dead.contains(&peer.0.to_le_bytes())
    }

    /// The working links that another node's layout may lack.
    pub fn extra(&self) -> impl Iterator<Item = NodeId> {
        self.extra.iter().map(|&peer| NodeId(u64::from_le_bytes(peer)))
    }
}

#[derive(Default)]
pub(crate) struct News {
    /// Each node's report, and its key in `order`.
    reports: HashMap<NodeId, (Box<[u8]>, u64)>,
    /// The order in which they were learned, so that one number says what a link has been told.
    order: BTreeMap<u64, NodeId>,
    latest: u64,
}

impl News {
    /// Rises with each report that is learned.
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// A node that has never reported has all its fixed links and no others.
    pub fn of(&self, node: NodeId) -> Report<'_> {
        let parse = |bytes| Report::parse(bytes).expect("it was checked as it was learned").1;
        self.reports.get(&node).map(|(bytes, _)| parse(bytes)).unwrap_or_default()
    }

    pub fn runs(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.order.values().map(|&node| (node, self.of(node).run))
    }

    /// Returns the report's node, if the report is new.
    pub fn learn(&mut self, bytes: &[u8]) -> Result<Option<NodeId>, Malformed> {
        let (node, report) = Report::parse(bytes)?;
        let has_room = self.reports.len() < MAX_REPORTERS || self.reports.contains_key(&node);
        if report > self.of(node) && has_room {
            self.latest += 1;
            self.order.insert(self.latest, node);
            if let Some((_, earlier)) = self.reports.insert(node, (bytes.into(), self.latest)) {
                self.order.remove(&earlier);
            }
            return Ok(Some(node));
        }
        Ok(None)
    }

    /// Makes a new report for this node, if its last says something else and `may_report` agrees.
    pub fn report(
        &mut self,
        (node, run): (NodeId, u64),
        is_withdrawn: bool,
        [dead, extra]: [Vec<NodeId>; 2],
        may_report: impl FnOnce() -> bool,
    ) {
        let encode = |peers: Vec<NodeId>| {
            Vec::from_iter(peers.iter().take(MAX_REPORTED_LINKS).map(|it| it.0.to_le_bytes()))
        };
        let (dead, extra, last) = (encode(dead), encode(extra), self.of(node));
        let has_changed =
            last.is_withdrawn != is_withdrawn || last.dead != dead || last.extra != extra;
        // mutant: grid_floods_runs
        if (last.run != run || has_changed) && may_report() {
            // So a later run's first report outbids all of an earlier one's.
            let version = last.version.saturating_add(1).max(run << 32);
            let head = [node.0, version, run].map(u64::to_le_bytes);
            let count = (dead.len() as u16).to_le_bytes();
            let parts = [
                head.as_flattened(),
                &[is_withdrawn.into()],
                &count,
                dead.as_flattened(),
                extra.as_flattened(),
            ];
            self.learn(&parts.concat()).expect("a node's own report is sound");
        }
    }

    /// Appends up to a packet's worth of what was learned after `told`, and returns how far that went.
    pub fn tell(&self, told: u64, packet: &mut Vec<u8>) -> u64 {
        for (&nth, node) in self.order.range(told + 1..) {
            Item::Report.write(None, &self.reports[node].0, packet);
            if packet.len() >= PACKET_BYTES {
                return nth;
            }
        }
        self.latest
    }

    pub fn forget(&mut self, has_left: impl Fn(NodeId) -> bool) {
        self.reports.retain(|&node, _| !has_left(node));
        self.order.retain(|_, &mut node| !has_left(node));
    }
}
