//! Reading a packet where it lies.

use std::borrow::Cow;

use tallyport_model::{Instant, NodeId, codec::Malformed};

use super::Transport;
use crate::{
    budget::Reassembly,
    link::Link,
    packet::{Item, Trail, take},
};

impl Transport {
    /// Takes a packet from `peer`. After an error none of it is delivered here, the link is down, and the
    /// owner must close it.
    pub fn receive(&mut self, peer: NodeId, packet: &[u8], now: Instant) -> Result<(), Malformed> {
        let (mut items, delivered) = (packet, self.deliveries.len());
        (self.read_head(peer, &mut items, now))
            .and_then(|()| self.read_items(peer, items, now))
            .inspect_err(|_| {
                self.deliveries.truncate(delivered);
                self.link_down(peer, now);
            })
    }

    fn read_head(
        &mut self,
        peer: NodeId,
        packet: &mut &[u8],
        now: Instant,
    ) -> Result<(), Malformed> {
        let Some(link) = self.links.get_mut(peer) else {
            return Err(Malformed::new("a packet came from a node that has no link"));
        };
        let was_route = link.is_route();
        self.lateness.measure.queueing.samples += u64::from(link.read_head(packet, now)?);
        if link.is_route() != was_route {
            (self.routes, self.chores_at) = (None, now);
            // mutant: grid_probation_reroutes_queue
            if !link.is_trusted() {
                link.queue.take_all().into_parcels().for_each(|parcel| self.forward(parcel, now));
            }
        }
        Ok(())
    }

    fn read_items(
        &mut self,
        peer: NodeId,
        mut items: &[u8],
        now: Instant,
    ) -> Result<(), Malformed> {
        let mut is_used = false;
        while !items.is_empty() {
            let (item, mut body) = Item::take(&mut items)?;
            is_used |= !matches!(item, Item::Report | Item::Padding | Item::Digest);
            let (trail, frame) = match item {
                Item::Frame => (Trail::take(&mut body)?, Cow::Borrowed(body)),
                _ => match self.read_rare_item(peer, item, body, now)? {
                    Some((trail, frame)) => (trail, Cow::Owned(frame)),
                    None => continue,
                },
            };
            self.accept((frame, trail), peer, now)?;
        }
        if is_used {
            self.link_being_read(peer).note_use(now);
        }
        Ok(())
    }

    /// Returns the large frame that the item completes.
    #[inline(never)]
    fn read_rare_item(
        &mut self,
        peer: NodeId,
        item: Item,
        mut body: &[u8],
        now: Instant,
    ) -> Result<Option<(Trail, Vec<u8>)>, Malformed> {
        match item {
            Item::Piece => self.pieces(peer).push(body),
            Item::LastPiece => {
                let (trail, pieces) = (Trail::take(&mut body)?, self.pieces(peer));
                pieces.push(body);
                return Ok(pieces.finish().map(|frame| (trail, frame)));
            }
            Item::Abandon => drop(self.pieces(peer).finish()),
            Item::Report => {
                if let Some(reporter) = self.news.learn(body)? {
                    self.links.touch_all();
                    self.note_sign_of_life(reporter, peer, now);
                }
            }
            Item::Digest => {
                self.link_being_read(peer).note_digest(u64::from_le_bytes(take(&mut body)?))
            }
            Item::Frame | Item::Padding => {}
        }
        Ok(None)
    }

    fn pieces(&mut self, peer: NodeId) -> &mut Reassembly {
        self.link_being_read(peer).pieces()
    }

    fn link_being_read(&mut self, peer: NodeId) -> &mut Link {
        self.links.get_mut(peer).expect("only chores remove a link")
    }
}
