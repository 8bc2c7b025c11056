//! What worker 0 tells the node's [transport](tallyport_transport) of the map, and what it makes of the
//! news of broken links.

use std::{collections::BTreeSet, sync::Arc};

use tallyport_model::{NodeId, event::Event, placement::ShardMap};
use tallyport_transport::{Layout, LinkNews, Member, Order};

use crate::limits::health_links::LEAST_FORCED_GRID;

pub(crate) struct LinkKeeper {
    /// See [`Tuning::forced_cells`](crate::Tuning::forced_cells).
    forced_cells: Option<u16>,
    map: Option<Arc<ShardMap>>,
    members: Vec<Member>,
    broken: BTreeSet<NodeId>,
    one_sided: BTreeSet<NodeId>,
    /// See [`LinkNews::Dropped`].
    pub dropped_frames: u64,
}

impl LinkKeeper {
    pub fn new(forced_cells: Option<u16>) -> LinkKeeper {
        let (map, members, broken, one_sided) = Default::default();
        LinkKeeper { forced_cells, map, members, broken, one_sided, dropped_frames: 0 }
    }

    /// Returns an order if the map changes the layout. A map may be saved after a later one has been heard of.
    pub fn follow(&mut self, map: &Arc<ShardMap>) -> Option<Order> {
        if self.map.as_ref().is_some_and(|it| it.lineage == map.lineage && it.version > map.version)
        {
            return None;
        }
        self.map = Some(map.clone());
        let members = self.members_of(map);
        if members == self.members {
            return None;
        }
        self.members.clone_from(&members);
        Some(Order::Layout(Arc::new(match self.forced_cells {
            Some(_) => Layout::with_mesh_of(LEAST_FORCED_GRID - 1, members),
            None => Layout::new(members),
        })))
    }

    /// Returns the event that the news calls for, if any.
    pub fn note(&mut self, news: LinkNews) -> Option<Event> {
        match news {
            LinkNews::Broken { peer, relay } => {
                self.broken.insert(peer).then_some(Event::LinkBroken { peer, relay })
            }
            LinkNews::Mended(peer) => {
                self.broken.remove(&peer).then_some(Event::LinkMended { peer })
            }
            LinkNews::Lost(peer) => {
                self.broken.remove(&peer);
                None
            }
            LinkNews::OneSided(peer, is_so) => {
                _ = if is_so { self.one_sided.insert(peer) } else { self.one_sided.remove(&peer) };
                None
            }
            LinkNews::Dropped(count) => {
                self.dropped_frames = count;
                None
            }
            LinkNews::Exited(_) | LinkNews::Lateness(_) | LinkNews::SentBulk => None,
        }
    }

    /// The neighbours that are up, but can be reached only through others, or cannot be dialled.
    pub fn broken_links(&self) -> Vec<NodeId> {
        self.broken.union(&self.one_sided).copied().collect()
    }

    /// A zone's number is its rank by name, since only their order matters.
    fn members_of(&self, map: &ShardMap) -> Vec<Member> {
        let present = || map.members.iter().filter(|(_, member)| !member.role.is_gone());
        let zones = BTreeSet::from_iter(present().map(|(_, member)| &member.profile.zone));
        let cells = &map.cells().of_node;
        let members = present().enumerate().map(|(nth, (&node, member))| Member {
            node,
            cell: self.forced_cells.map(|count| nth as u16 % count).or(cells.get(&node).copied()),
            zone: zones.range::<&String, _>(..&member.profile.zone).count() as u64,
        });
        members.collect()
    }
}
