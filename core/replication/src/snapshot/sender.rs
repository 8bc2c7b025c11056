//! The leader's side of a snapshot: a frozen view of the engine, which one follower reads in chunks.

use tallyport_model::{
    Blob, Instant,
    disk::{Applied, DiskOp},
    replication::Body,
    rows::SortedRows,
};

use crate::{context::Context, limits::receiver::MOST_IN_FLIGHT};

/// Sends at most one snapshot at a time to one follower.
#[derive(Default)]
pub(crate) struct SnapshotSender {
    view: Option<Box<View>>,
}

struct View {
    /// The name by which the disk knows the view.
    id: u64,
    /// The last entry in the view. The log after it is kept for the follower.
    index: u64,
    /// What the view holds, once the disk has opened it.
    applied: Option<Applied>,
    bytes: u64,
    opened_at: Instant,
    /// Whether the follower has asked for any of it.
    is_begun: bool,
    /// The `after` of the chunk that is being read.
    reading: Option<Option<Blob>>,
    /// That of the chunk to read next, unless that follows the one that is being read or the rows have ended.
    next: Option<Option<Blob>>,
    /// How many more chunks the follower has asked for.
    owed: usize,
}

impl SnapshotSender {
    pub fn is_open(&self) -> bool {
        self.view.is_some()
    }

    /// Whether the view has been on offer for a while, and the follower has asked for none of it.
    pub fn is_passed_over(&self, ctx: &Context) -> bool {
        let is_old = |view: &View| ctx.age - view.opened_at > ctx.tuning.catch_up_timeout / 5;
        self.view.as_ref().is_some_and(|view| !view.is_begun && is_old(view))
    }

    pub fn has_view(&self, id: u64) -> bool {
        self.view.as_ref().is_some_and(|view| view.id == id)
    }

    pub fn index(&self) -> Option<u64> {
        self.view.as_ref().map(|view| view.index)
    }

    /// Asks the disk for a view. The engine must have been sent exactly the entries through `index`.
    pub fn open(&mut self, ctx: &mut Context, index: u64, bytes: u64) {
        assert!(!self.is_open(), "a view would never be closed");
        let id = ctx.rng.u64(..);
        self.view = Some(Box::new(View {
            id,
            index,
            applied: None,
            bytes,
            opened_at: ctx.age,
            is_begun: false,
            reading: None,
            next: None,
            owed: 0,
        }));
        ctx.ask_disk(DiskOp::OpenSnapshot { snapshot: id });
    }

    pub fn close(&mut self, ctx: &mut Context) {
        if let Some(view) = self.view.take() {
            ctx.ask_disk(DiskOp::CloseSnapshot { snapshot: view.id });
        }
    }

    pub fn on_opened(&mut self, applied: Option<Applied>) {
        let Some(view) = &mut self.view else { return };
        assert_eq!(applied.as_ref().map(|applied| applied.position.index), Some(view.index));
        view.applied = applied;
    }

    /// The offer, once the view is open. Stating its size lets a full follower give up its rows.
    pub fn offer(&self, ctx: &Context, states_size: bool) -> Option<Body> {
        let view = self.view.as_ref()?;
        Some(Body::SnapshotOffer {
            applied: Box::new(view.applied.clone()?),
            log_start: ctx.log().start(),
            bytes: states_size.then_some(view.bytes),
        })
    }

    /// Reads the chunk that the follower asks for. Returns whether it asks about the open view.
    pub fn on_fetch(
        &mut self,
        ctx: &mut Context,
        index: u64,
        after: Option<Blob>,
        is_ahead: bool,
    ) -> bool {
        let Some(view) = self.view.as_mut().filter(|view| view.index == index) else {
            return false;
        };
        view.is_begun = true;
        (view.next, view.owed) = match is_ahead {
            true => (view.next.take(), MOST_IN_FLIGHT.min(view.owed + 1)),
            false if view.reading.as_ref() == Some(&after) => (None, 0),
            false => (Some(after), 1),
        };
        view.read_if_owed(ctx);
        true
    }

    /// The chunk to send, now that the disk has read its rows.
    pub fn on_read(&mut self, ctx: &mut Context, rows: SortedRows, last: bool) -> Option<Body> {
        let view = self.view.as_mut()?;
        let after = view.reading.take()?;
        if view.next.is_none() && !last {
            view.next = Some(rows.iter().last().map(|(name, _)| name.into()));
        }
        view.read_if_owed(ctx);
        Some(Body::SnapshotChunk { index: view.index, after, rows, last })
    }
}

impl View {
    fn read_if_owed(&mut self, ctx: &mut Context) {
        let may_read = self.owed > 0 && self.applied.is_some() && self.reading.is_none();
        if let Some(after) = self.next.take_if(|_| may_read) {
            (self.reading, self.owed) = (Some(after.clone()), self.owed - 1);
            let max_bytes = ctx.tuning.message_bytes;
            ctx.ask_disk(DiskOp::ReadSnapshot { snapshot: self.id, after, max_bytes });
        }
    }
}
