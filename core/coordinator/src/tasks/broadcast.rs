//! Control requests for one shard or for all, and the pinned snapshots that are made and read with
//! them.
//!
//! A pin is taken at the highest clock of every shard's confirmed leader. A commit's timestamp
//! came from its anchor's clock, so the pin is above every commit that was acknowledged before it
//! was asked for, whatever this coordinator's own clock says.
//!
//! A timestamp from a client never takes the cluster's clocks forward. An operator's order may bring
//! one shard up to a timestamp, but is refused unless another clock has already reached it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Clock, GroupId, Instant, SlotMap,
    control::{ControlRequest, ControlResponse, Pin, PinId},
    coverage,
    history::{HistoryRequest, QueryResult, ShardQuery},
    protocol::{RequestId, ToCoordinator, ToShard},
    request::Answer,
    step::{Outputs, Steps},
};

use super::{
    history::{self, HistoryTask, Next},
    read,
};
use crate::{
    admission::Resource,
    context::TaskContext,
    deadline::Deadline,
    download::{Arrival, Download, Fetch, Queries},
    limits::broadcast::{FEW_RECORD_BYTES, STRAGGLER_DIVISOR},
    parts::Parts,
    progress::Progress,
    routes::Sent,
};

/// One or more rounds, each of which sends a control request to some shards and awaits them all.
pub struct Broadcast {
    purpose: Purpose,
    /// The name of the round in flight, and the shards that have yet to answer it.
    pub request_id: Option<RequestId>,
    awaited: BTreeMap<GroupId, Option<Sent>>,
    responses: BTreeMap<GroupId, ControlResponse>,
    /// For a request about history, the memory of all the records that it holds.
    record_bytes: usize,
    /// Whether it had its permit, and kept it, when it was last polled.
    has_room: bool,
    /// When it first asked a shard.
    asked_at: Option<Instant>,
    /// How many shards there were when it was last polled.
    shards: u16,
    /// Whether it relays a request to every shard, and so to any that a split makes meanwhile.
    is_for_all: bool,
}

enum Purpose {
    /// The first round of making a pin, which collects the shards' clocks. The pin takes this
    /// round's ID.
    Open,
    /// The second round, which tells every shard the pin's timestamp.
    Fix(Pin),
    /// Large replies are first only measured, and then asked for once there is room for their
    /// `large_bytes`.
    Read { pin: Pin, parts: Parts, large_bytes: Option<usize> },
    /// An operator's request, whose responses are passed back unread.
    Relay(ControlRequest),
    /// The round that collects the shards' clocks, before a request that names a timestamp above this
    /// coordinator's clock is relayed to these shards.
    Vouch(ControlRequest, Vec<GroupId>),
    /// A request about history, and what this round asks each shard.
    History(HistoryTask, Queries, Box<Fetch>),
}

impl Broadcast {
    pub fn pin(slots: &SlotMap) -> Broadcast {
        Broadcast::new(Purpose::Open, slots.shards(), slots)
    }

    pub fn read(pin: Pin, steps: Steps, slots: &SlotMap) -> Broadcast {
        let parts = Parts::divide(steps, &slots.as_of(pin.shards));
        let asked: Vec<_> = parts.iter().map(|part| part.shard).collect();
        Broadcast::new(Purpose::Read { pin, parts, large_bytes: None }, asked.into_iter(), slots)
    }

    pub fn relay(control: ControlRequest, only: Option<GroupId>, slots: &SlotMap) -> Broadcast {
        let asked = slots.shards().filter(|&shard| only.is_none_or(|only| only == shard));
        Broadcast {
            is_for_all: only.is_none(),
            ..Broadcast::new(Purpose::Relay(control), asked, slots)
        }
    }

    pub fn history(request: HistoryRequest, slots: &SlotMap) -> Broadcast {
        let fetch = Box::new(Fetch::new(request.clone()));
        let (task, queries) = HistoryTask::start(request, slots);
        let asked: Vec<_> = queries.keys().copied().collect();
        Broadcast::new(Purpose::History(task, queries, fetch), asked.into_iter(), slots)
    }

    /// A partial backup took its timestamp from the shards that it includes, and the others are down.
    fn vouch_for(&self, control: ControlRequest, slots: &SlotMap) -> Broadcast {
        let excluded = match control.backup_scan() {
            Some((.., excluded)) => excluded.shards.iter().copied().collect(),
            None => BTreeSet::new(),
        };
        let purpose = Purpose::Vouch(control, self.awaited.keys().copied().collect());
        Broadcast::new(purpose, slots.shards().filter(|shard| !excluded.contains(shard)), slots)
    }

    fn new(purpose: Purpose, shards: impl Iterator<Item = GroupId>, slots: &SlotMap) -> Broadcast {
        let awaited = shards.map(|shard| (shard, None)).collect();
        let (request_id, responses, record_bytes, has_room, asked_at) = Default::default();
        Broadcast {
            purpose,
            request_id,
            awaited,
            responses,
            record_bytes,
            has_room,
            asked_at,
            shards: slots.shard_count(),
            is_for_all: false,
        }
    }

    /// A shard drops what was sent to it by a division from before its split. A request that needs every
    /// shard begins again, and any other is sent again.
    fn follow_splits(&mut self, context: &mut TaskContext, now: Instant) {
        let slots = context.routes.slots.clone();
        let known = std::mem::replace(&mut self.shards, slots.shard_count());
        // Another coordinator may have made the pin, after a split that this one had yet to hear of.
        if let Purpose::Read { pin, parts, .. } = &mut self.purpose
            && parts.follow_splits(&slots.as_of(pin.shards))
        {
            self.awaited = parts.iter().map(|part| (part.shard, None)).collect();
            (self.request_id, self.responses) = Default::default();
        }
        match &self.purpose {
            Purpose::Open | Purpose::Fix(_) => {
                self.release_unfinished_pin(context, now);
                *self = Broadcast::pin(&slots);
            }
            Purpose::History(task, ..) => {
                let may_have_effect = task.may_have_effect;
                *self = Broadcast::history(task.request.clone(), &slots);
                if let Purpose::History(task, ..) = &mut self.purpose {
                    task.may_have_effect = may_have_effect;
                }
            }
            Purpose::Read { .. } | Purpose::Relay(_) | Purpose::Vouch(..) => {
                let split = self
                    .awaited
                    .iter_mut()
                    .filter(|(shard, _)| slots.has_split_since(**shard, known));
                split.for_each(|(_, sent)| *sent = None);
                let new = slots.shards().skip(known.into()).filter(|_| self.is_for_all);
                self.awaited.extend(new.map(|shard| (shard, None)));
            }
        }
    }

    /// The steps of a pinned read. Making a pin and an operator's orders have none, and are never
    /// held back for the sake of clients.
    pub fn parts(&self) -> Option<&Parts> {
        match &self.purpose {
            Purpose::Read { parts, .. } => Some(parts),
            _ => None,
        }
    }

    /// If this round fetches a page of a backup, how many MiB that can take.
    fn backup_page_mib(&self) -> Option<usize> {
        if let Purpose::Relay(control) = &self.purpose { control.backup_page_mib() } else { None }
    }

    /// Whether this round reads a page of history. A backup's pages have a limit of their own, since
    /// one at a time they could not keep up with many shards.
    fn is_background_read(&self) -> bool {
        matches!(&self.purpose, Purpose::History(task, ..) if task.reads_records())
    }

    /// Whether it must keep its permit however late its replies are, since they must find room.
    /// A shard that waits for an intent answers its pings, and one that is sending records may not.
    pub fn needs_room(&self, is_silent: impl Fn(GroupId) -> bool) -> bool {
        self.holds_many_records()
            || self.is_background_read() && self.awaited.keys().copied().any(is_silent)
            || matches!(&self.purpose, Purpose::History(task, _, fetch) if task.scans_feed() || fetch.is_under_way())
    }

    fn holds_many_records(&self) -> bool {
        self.record_bytes > FEW_RECORD_BYTES
    }

    /// Drops this round's records if they are many, and will ask for them again. Returns whether what
    /// is left can be held without a permit.
    fn leave_room(&mut self) -> bool {
        self.has_room = false;
        if self.holds_many_records()
            && let Purpose::History(task, queries, fetch) = &mut self.purpose
        {
            fetch.unfinished.clear();
            coverage::reached("history: a request drops records for which it has no room");
            self.awaited = queries.keys().map(|&shard| (shard, None)).collect();
            (self.request_id, self.responses) = Default::default();
            self.record_bytes = task.memory();
        }
        !self.holds_many_records()
    }

    pub fn sent_to(&self, shard: GroupId) -> Option<Sent> {
        *self.awaited.get(&shard)?
    }

    /// `has_permit` means that it has the permit that it last asked for.
    #[inline(never)]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        if self.shards != context.routes.shards() {
            self.follow_splits(context, now);
        }
        if matches!(&self.purpose, Purpose::History(task, ..) if task.awaits_turn()) {
            if deadline.ends_task(false, now) {
                return self.give_up(Answer::Overloaded);
            } else if !has_permit {
                return Progress::NeedsPermit(Resource::BackgroundReads, 1);
            }
        } else if self.awaited.is_empty()
            && let Purpose::History(_, _, fetch) = &mut self.purpose
        {
            context.download.end_round(fetch, now);
            if fetch.is_under_way() {
                self.awaited = fetch.unfinished.keys().map(|&shard| (shard, None)).collect();
                self.request_id = None;
            }
        }
        if self.awaited.is_empty() {
            return self.finish_round(deadline, has_permit, context, clock);
        }
        if let Purpose::Relay(control) = &self.purpose
            // mutant: order_raises_clock
            && control.raises_clock_to() > clock.reading()
        {
            coverage::reached("an order names a timestamp above its coordinator's clock");
            *self = self.vouch_for(control.clone(), &context.routes.slots);
            return self.poll(deadline, has_permit, context, clock);
        }
        let shards = self.awaited.keys().copied();
        if let Some(shard) = shards.filter(|&shard| !context.reach(shard, now)).min() {
            let (silence, tuning) = (context.routes.silence(shard, now), &context.tuning);
            let patience = match self.sent_to(shard) {
                // Over a slow link, its leader's pongs are behind the records that it is sending.
                Some(_) if self.is_background_read() || self.backup_page_mib().is_some() => {
                    tuning.outage_timeout()
                }
                _ if self.holds_many_records() => tuning.leader_timeout,
                _ => Duration::ZERO,
            };
            // mutant: records_keep_their_turn
            if has_permit && silence < patience && !deadline.has_passed(now) {
                return Progress::AwaitingMajority(shard);
            }
            if has_permit {
                self.note_missed(false, &mut context.download, now);
            }
            // mutant: records_wait_without_room
            return match self.leave_room() {
                true => Progress::AwaitingLeader(shard),
                false if silence < tuning.outage_timeout() => self.give_up(Answer::Overloaded),
                false => self.give_up(Answer::Unavailable),
            };
        }
        if deadline.ends_task(self.request_id.is_some(), now) {
            self.note_delay(context, now);
            self.release_unfinished_pin(context, now);
            return self.give_up(Answer::Overloaded);
        }
        if let (Purpose::Read { large_bytes: Some(bytes), .. }, false) = (&self.purpose, has_permit)
        {
            return Progress::NeedsPermit(Resource::LargeReads, *bytes);
        }
        self.has_room = has_permit;
        if self.is_background_read() && !has_permit {
            return Progress::NeedsPermit(Resource::BackgroundReads, 1);
        }
        // mutant: backup_pages_counted
        if let Some(mib) = self.backup_page_mib().filter(|_| !has_permit) {
            let all = context.tuning.backup_pages_mib;
            let cost = if context.are_backup_pages_late { all } else { mib.min(all) };
            return Progress::NeedsPermit(Resource::BackupPages, cost);
        }
        self.asked_at.get_or_insert(now);
        if let (None, Purpose::History(task, queries, fetch)) = (self.request_id, &mut self.purpose)
        {
            if !fetch.is_under_way() {
                task.size_page(queries, context.download.halvings());
            }
            let is_late = deadline.sooner_by(context.tuning.deadline / 2).has_passed(now);
            if is_late && !fetch.is_under_way() {
                context.download.resume(fetch, queries);
            }
            fetch.begin_round(now);
        }
        let request_id = *self.request_id.get_or_insert_with(|| context.new_request_id(clock));
        for (&shard, sent) in &mut self.awaited {
            if context.is_due(shard, *sent, now) {
                let control = Box::new(self.purpose.control(request_id, shard, &context.download));
                *sent = context.send(shard, ToShard::Control { request_id, control }, now);
            }
        }
        Progress::Waiting
    }

    /// Call this when it ends. It notes whether it was a page of a backup that took too long.
    fn note_delay(&self, context: &mut TaskContext, now: Instant) {
        if let Some(asked_at) = self.asked_at.filter(|_| self.backup_page_mib().is_some()) {
            context.are_backup_pages_late = now - asked_at > context.tuning.deadline / 2;
        }
    }

    /// Call this when it ends. Only a reader of history that is told to try again keeps its page's room.
    pub fn note_end(&self, answer: &Answer, download: &mut Download, now: Instant) {
        self.note_missed(matches!(answer, Answer::Overloaded), download, now);
        if let Purpose::History(_, _, fetch) = &self.purpose
            && !matches!(answer, Answer::Overloaded)
        {
            download.give_way(fetch, now);
        }
    }

    /// Call this when it ends, or stops waiting for a silent shard. It notes whether a page of
    /// history has failed to come. One that `is_refused` may have run out of time between two rounds.
    fn note_missed(&self, is_refused: bool, download: &mut Download, now: Instant) {
        let awaits_reply = self.awaited.values().any(Option::is_some);
        if let Purpose::History(task, _, fetch) = &self.purpose
            && task.may_be_large()
            && (awaits_reply || fetch.is_under_way() || is_refused && fetch.has_fetched_much)
        {
            download.note_missed(fetch, awaits_reply, now);
        } else if let Purpose::History(task, _, fetch) = &self.purpose
            && task.scans_feed()
            && awaits_reply
            // mutant: stragglers_keep_window
            && self.awaited.len() > usize::from(self.shards) / STRAGGLER_DIVISOR
        {
            download.note_missed_whole(fetch, now);
        }
    }

    pub fn receive(
        &mut self,
        shard: GroupId,
        reply: ToCoordinator,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Progress> {
        let ToCoordinator::Control { mut response, .. } = reply else { return None };
        self.awaited.remove(&shard)?;
        if matches!((&self.purpose, &*response), (Purpose::Read { .. }, ControlResponse::Lost)) {
            return Some(Progress::Done(Answer::SnapshotLost));
        }
        // The other shards need not finish a pin that must be made again.
        if matches!((&self.purpose, &*response), (Purpose::Fix(_), ControlResponse::Lost)) {
            self.awaited.clear();
        }
        if let Purpose::History(task, queries, fetch) = &mut self.purpose {
            fetch.unfinished.remove(&shard);
            if self.awaited.len() <= queries.len() / STRAGGLER_DIVISOR {
                fetch.note_nearly_all(now);
            }
            if let ControlResponse::History(report) = &mut *response {
                task.keep_run((shard, &queries[&shard]), report, context);
            }
            if let ControlResponse::History(report) = &mut *response
                && let QueryResult::Piece(piece) = &report.result
            {
                match context.download.add(fetch, (shard, &queries[&shard]), piece, now) {
                    Arrival::Whole(result) => report.result = result,
                    Arrival::Unfinished => {
                        return (!self.awaited.is_empty()).then_some(Progress::Waiting);
                    }
                    Arrival::Refused => return Some(self.give_up(Answer::Overloaded)),
                }
            } else {
                fetch.has_fetched_much |= history::memory_of(&response) > FEW_RECORD_BYTES;
            }
            self.record_bytes += history::memory_of(&response);
        }
        self.responses.insert(shard, *response);
        if !self.has_room && !self.leave_room() {
            return Some(self.give_up(Answer::Overloaded));
        }
        // It may be queueing for its permit again, and must not hold its page meanwhile.
        if self.awaited.is_empty() && self.backup_page_mib().is_some() {
            // A shard turns a request away at once, however slowly pages are coming.
            // mutant: refusal_is_no_page
            if !self.responses.values().any(|it| matches!(it, ControlResponse::Full)) {
                self.note_delay(context, now);
            } else if matches!(&self.purpose, Purpose::Relay(it) if it.backup_scan().is_some()) {
                // A backup takes any response to a request for changes for a page.
                return Some(Progress::Done(Answer::Overloaded));
            }
            let responses = std::mem::take(&mut self.responses).into_values();
            return Some(Progress::Done(Answer::Control(responses.collect())));
        }
        // With thousands of shards, polling after each report would be quadratic.
        (!self.awaited.is_empty()).then_some(Progress::Waiting)
    }

    /// `error` says "no effect", which is not known of an order that has been sent.
    pub fn give_up(&self, error: Answer) -> Progress {
        if let Purpose::History(task, ..) = &self.purpose
            && let Some(answer) = task.fallback()
        {
            return Progress::Done(Answer::History(answer.into()));
        }
        let in_doubt = match &self.purpose {
            // A backup only reads. The pins and leases that it leaves behind lapse by themselves.
            Purpose::Relay(
                ControlRequest::Export(_)
                | ControlRequest::ExportPiece(..)
                | ControlRequest::HistoryPiece(..)
                | ControlRequest::Lease(_)
                | ControlRequest::History(ShardQuery::Scan { .. }),
            ) => false,
            Purpose::Relay(_) => self.request_id.is_some(),
            Purpose::History(task, ..) => task.may_have_effect,
            _ => false,
        };
        Progress::Done(if in_doubt { Answer::Unknown } else { error })
    }

    /// Acts on a complete round, by answering or by starting the next.
    fn finish_round(
        &mut self,
        deadline: Deadline,
        has_permit: bool,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let mut responses = std::mem::take(&mut self.responses).into_iter();
        let next = match &mut self.purpose {
            Purpose::Relay(_) => {
                return Progress::Done(Answer::Control(responses.map(|(_, it)| it).collect()));
            }
            Purpose::Vouch(control, shards) => {
                for (_, response) in responses {
                    if let ControlResponse::History(report) = response {
                        clock.observe(report.status.clock);
                    }
                }
                if control.raises_clock_to() > clock.reading() {
                    let refusals = vec![ControlResponse::Lost; shards.len()];
                    return Progress::Done(Answer::Control(refusals));
                }
                *self = Broadcast::new(
                    Purpose::Relay(control.clone()),
                    shards.iter().copied(),
                    &context.routes.slots,
                );
                return self.poll(deadline, has_permit, context, clock);
            }
            Purpose::History(task, queries, fetch) => {
                let responses = responses.map(|(_, response)| response);
                let took = fetch.round_time(clock.now());
                match task.advance(queries, responses, took, context, clock) {
                    Next::Fail => return Progress::Done(Answer::Unavailable),
                    Next::Answer(answer) => return Progress::Done(Answer::History(answer.into())),
                    Next::Ask(next) => *queries = next,
                }
                self.awaited = queries.keys().map(|&shard| (shard, None)).collect();
                (self.request_id, self.record_bytes) = (None, task.memory());
                return self.poll(deadline, has_permit, context, clock);
            }
            Purpose::Read { pin, parts, large_bytes } => {
                let mut measured = 0;
                for (shard, response) in responses {
                    match (parts.find(shard), response) {
                        (Some(index), ControlResponse::Outputs(outputs)) => {
                            parts.set_outputs(index, Outputs::from(outputs).view());
                        }
                        (_, ControlResponse::Large { bytes }) if large_bytes.is_none() => {
                            measured += bytes as usize;
                            self.awaited.insert(shard, None);
                        }
                        _ => {}
                    }
                }
                if measured > context.tuning.max_reply_bytes {
                    return Progress::Done(read::too_large(pin.at, parts));
                }
                if !self.awaited.is_empty() {
                    (*large_bytes, self.request_id) = (Some(measured), None);
                    return self.poll(deadline, false, context, clock);
                }
                let outputs = parts.take_outputs();
                let snapshot = outputs.map(|outputs| Answer::Snapshot { at: pin.at, outputs });
                return Progress::Done(snapshot.unwrap_or(Answer::Unavailable));
            }
            Purpose::Open => {
                let id = PinId(self.request_id.expect("the shards have answered a request"));
                let least =
                    Pin { id, at: id.0.issued_at, expired_through: None, shards: self.shards };
                let highest = responses.try_fold(least, |pin, (_, response)| match response {
                    ControlResponse::Clock(clock, time) => Ok(Pin {
                        // mutant: pin_asks_shards
                        at: pin.at.max(clock),
                        // mutant: pin_sees_whole_expiry
                        expired_through: pin.expired_through.max(Some(time)),
                        ..pin
                    }),
                    ControlResponse::Full => Err(Answer::Overloaded),
                    _ => Err(Answer::Unavailable),
                });
                match highest {
                    Ok(pin) => Purpose::Fix(pin),
                    Err(refusal) => {
                        self.release_unfinished_pin(context, clock.now());
                        return Progress::Done(refusal);
                    }
                }
            }
            Purpose::Fix(pin)
                if responses.all(|(_, response)| response == ControlResponse::Done) =>
            {
                context.pins.insert(pin.id, clock.now());
                return Progress::Done(Answer::Pinned(*pin));
            }
            Purpose::Fix(_) => {
                coverage::reached("a pin is lost before it is made");
                self.release_unfinished_pin(context, clock.now());
                Purpose::Open
            }
        };
        *self = Broadcast::new(next, context.routes.slots.shards(), &context.routes.slots);
        self.poll(deadline, false, context, clock)
    }

    /// Releases a pin that was never finished. It would lapse by itself, but only in seconds.
    fn release_unfinished_pin(&self, context: &mut TaskContext, now: Instant) {
        match (&self.purpose, self.request_id.map(PinId)) {
            (Purpose::Open, Some(id)) | (&Purpose::Fix(Pin { id, .. }), _) => {
                context.unpin(id, now);
            }
            _ => {}
        }
    }
}

impl Purpose {
    fn control(
        &self,
        request_id: RequestId,
        shard: GroupId,
        download: &Download,
    ) -> ControlRequest {
        match self {
            Purpose::Open => ControlRequest::OpenPin(PinId(request_id)),
            Purpose::Fix(pin) => ControlRequest::FixPin(*pin),
            Purpose::Read { pin, parts, large_bytes } => {
                let index = parts.find(shard).expect("only its parts' shards are asked");
                let control = if large_bytes.is_some() {
                    ControlRequest::Read
                } else {
                    ControlRequest::ReadIfSmall
                };
                control(*pin, parts.steps(&parts[index]).to_vec())
            }
            Purpose::Relay(control) => control.clone(),
            Purpose::Vouch(..) => ControlRequest::History(ShardQuery::Status),
            Purpose::History(task, queries, fetch) => {
                let query = queries[&shard].clone();
                // mutant: only_scans_go_in_pieces
                let is_scan = matches!(query, ShardQuery::Scan { .. });
                match download
                    .request(fetch, shard, queries.len())
                    .filter(|_| is_scan && task.may_be_large())
                {
                    Some(piece) => ControlRequest::HistoryPiece(query, piece),
                    None => ControlRequest::History(query),
                }
            }
        }
    }
}

impl TaskContext {
    pub fn unpin(&mut self, id: PinId, now: Instant) {
        self.pins.remove(&id);
        self.send_to_all(id.0, ControlRequest::ReleasePin(id), now);
    }

    pub fn renew_pins(&mut self, now: Instant) {
        let due = self.pins.iter().filter(|(_, due)| **due <= now).map(|(id, _)| *id);
        for id in due.collect::<Vec<_>>() {
            self.pins.insert(id, now + self.tuning.pin_renewal_interval);
            self.send_to_all(id.0, ControlRequest::RenewPin(id), now);
        }
    }

    fn send_to_all(&mut self, request_id: RequestId, control: ControlRequest, now: Instant) {
        for shard in (0..self.routes.shards()).map(GroupId) {
            self.send(
                shard,
                ToShard::Control { request_id, control: Box::new(control.clone()) },
                now,
            );
        }
    }
}
