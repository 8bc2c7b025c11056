//! A key scan: names from one shard after another, or a pinned snapshot's count from all of them at once.
//!
//! Nobody knows beforehand how long the names are. So a scan for more than a few takes room among the
//! large reads as if each were as long as a key can be, and it stops when it has a reply's worth.
//!
//! A page also stops when it has gone from shard to shard for a while, and says where to go on.

use tallyport_model::{
    Clock, GroupId, Instant, SlotMap, Timestamp,
    control::{ControlRequest, Pin},
    key_scan::{FEW_NAMES, KeyScan, MAX_NAME_BYTES, MAX_PAGE_NAMES, Scope},
    protocol::{RequestId, ToCoordinator, ToShard},
    request::Answer,
};

use crate::{
    admission::Resource,
    context::TaskContext,
    deadline::Deadline,
    limits::{MIN_PAGE_SHARDS, PAGE_TIME_DIVISOR},
    progress::Progress,
    routes::Sent,
};

pub struct KeyScanTask {
    asked: Scope,
    /// What is still wanted.
    scope: Scope,
    /// How many names will do if a shard is silent, for a scan that runs ahead of its script.
    enough: Option<u32>,
    pin: Option<Pin>,
    /// The name of the round in flight, and the shards that have yet to answer it.
    pub request_id: Option<RequestId>,
    awaited: Vec<(GroupId, Option<Sent>)>,
    found: KeyScan,
    /// The memory that the names in `found` take.
    found_bytes: usize,
    /// When it first asked a shard.
    began: Option<Instant>,
    /// How many shards it has come to the end of.
    shards_done: u32,
    /// The division by which it goes. A pin keeps the one under which it was made.
    slots: SlotMap,
    /// How many shards there were when it began.
    shards: u16,
}

impl KeyScanTask {
    pub fn new(scope: Scope, pin: Option<Pin>, slots: &SlotMap) -> KeyScanTask {
        let mut found = KeyScan::default();
        let shards = slots.shard_count();
        let slots = &slots.as_of(pin.map_or(shards, |pin| pin.shards));
        let awaited = match scope {
            Scope::Names { from, .. } => vec![(from.shard(slots), None)],
            Scope::Count if pin.is_some() => slots.shards().map(|shard| (shard, None)).collect(),
            Scope::Count => {
                found.shards.extend(slots.ranges().map(|(_, range)| (range.last, Timestamp(0))));
                Vec::new()
            }
        };
        KeyScanTask {
            asked: scope,
            scope,
            enough: None,
            pin,
            request_id: None,
            awaited,
            found,
            found_bytes: 0,
            began: None,
            shards_done: 0,
            slots: slots.clone(),
            shards,
        }
    }

    pub fn content_with(self, enough: Option<u32>) -> KeyScanTask {
        KeyScanTask { enough, ..self }
    }

    fn restart(&mut self, slots: &SlotMap) {
        *self = KeyScanTask::new(self.asked, self.pin, slots).content_with(self.enough);
    }

    /// The shards that have yet to answer.
    pub fn shards(&self) -> impl Iterator<Item = GroupId> {
        self.awaited.iter().map(|(shard, _)| *shard)
    }

    pub fn sent_to(&self, shard: GroupId) -> Option<Sent> {
        self.awaited.iter().find(|(asked, _)| *asked == shard)?.1
    }

    #[inline(never)]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        if self.shards != context.routes.shards() {
            self.restart(&context.routes.slots);
        }
        if self.awaited.is_empty() {
            return Progress::Done(Answer::KeyScan(std::mem::take(&mut self.found)));
        }
        let now = clock.now();
        let room = match self.asked {
            Scope::Names { count, .. } if count > FEW_NAMES => {
                Some(count as usize * MAX_NAME_BYTES)
            }
            _ => None,
        };
        if let Some(shard) = self.shards().filter(|&shard| !context.reach(shard, now)).min() {
            // It keeps its room while a leader is found. In a longer wait it can keep no names.
            let is_brief = context.routes.silence(shard, now) < context.tuning.leader_timeout;
            let has_enough = self.enough.is_some_and(|it| self.found.names.len() >= it as usize);
            if (has_permit || has_enough) && is_brief && !deadline.has_passed(now) {
                return Progress::AwaitingMajority(shard);
            }
            if has_enough {
                return Progress::Done(Answer::KeyScan(std::mem::take(&mut self.found)));
            }
            if room.is_some() {
                self.request_id = None;
                self.awaited[0].1 = None;
                (self.found, self.found_bytes) = Default::default();
            }
            return Progress::AwaitingLeader(shard);
        }
        if deadline.has_passed(now) {
            return Progress::Done(Answer::Overloaded);
        }
        if let Some(bytes) = room.filter(|_| !has_permit) {
            self.restart(&context.routes.slots);
            let most = context.tuning.large_bytes_limit;
            return Progress::NeedsPermit(Resource::LargeReads, bytes.min(most));
        }
        self.began.get_or_insert(now);
        let request_id = *self.request_id.get_or_insert_with(|| context.new_request_id(clock));
        for (shard, sent) in &mut self.awaited {
            if context.is_due(*shard, *sent, now) {
                let message = match self.pin {
                    Some(pin) => ToShard::Control {
                        request_id,
                        control: ControlRequest::KeyScan(pin, self.scope).into(),
                    },
                    None => ToShard::KeyScan { request_id, scope: self.scope },
                };
                *sent = context.send(*shard, message, now);
            }
        }
        Progress::Waiting
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let ToCoordinator::KeysScanned { key_scan, .. } = reply else {
            return self.pin.map(|_| Progress::Done(Answer::SnapshotLost));
        };
        self.awaited.swap_remove(self.awaited.iter().position(|(asked, _)| *asked == shard)?);
        if let Scope::Names { from, count } = &mut self.scope {
            let slots = &self.slots;
            // A shard's first page has its earliest timestamp.
            if self.found.shards.last().is_none_or(|&(slot, _)| slots.owner(slot) != shard) {
                self.found.shards.extend(key_scan.shards.first());
            }
            self.found.next = key_scan.next.or_else(|| from.next_shard(slots));
            *count = count.saturating_sub(key_scan.names.len() as u32);
            let bytes = key_scan.names.iter().map(|name| size_of_val(name) + name.heap_bytes());
            self.found_bytes += bytes.sum::<usize>();
            self.shards_done += u32::from(key_scan.next.is_none());
            let time = context.tuning.deadline / PAGE_TIME_DIVISOR;
            // mutant: sparse_page_ends
            let is_long_page = self.began.is_some_and(|began| now - began >= time)
                && self.shards_done >= MIN_PAGE_SHARDS
                && matches!(self.asked, Scope::Names { count, .. } if count <= MAX_PAGE_NAMES);
            let wants_more =
                *count > 0 && self.found_bytes < context.tuning.max_reply_bytes && !is_long_page;
            if let Some(next) = self.found.next.filter(|next| wants_more && next != from) {
                (*from, self.request_id) = (next, None);
                self.awaited.push((next.shard(slots), None));
            }
        }
        self.found.others = self.found.others.saturating_add(key_scan.others);
        self.found.names.extend(key_scan.names);
        let found = &mut self.found;
        self.awaited.is_empty().then(|| Progress::Done(Answer::KeyScan(std::mem::take(found))))
    }
}
