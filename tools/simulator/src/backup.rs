//! A continuous backup, taken as `tallyport backup --follow` takes it, while the storms last.
//!
//! It starts again only if a shard splits before it has the lease. What it would restore at several moments is given to the
//! [checker](crate::check), which compares that with the true history.

use tallyport_model::{
    GroupId, SlotMap, Timestamp,
    backup::{ExcludedShards, Export, Lease, LeaseGrant, RollForward, ShardCopy, changes_request},
    codec::Malformed,
    control::{ControlRequest, ControlResponse, Entry, Page, PinId},
    coverage,
    history::{Position, Seals, Transaction},
    request::{Answer, Request},
    step::UnixMillis,
};

use crate::{
    promise::{Promise, Verdict, Violation},
    rng::{Time, millis, seconds},
    run::{Action, Run},
    workload::feed::LONG_RETENTION,
};

/// A backup under way. Each shard has at most one request in flight.
pub struct Backup {
    id: u64,
    shards: Vec<ShardBackup>,
    /// The shards that are followed. So many of them have pages, and the rest have been split from those.
    slots: SlotMap,
    copied: u16,
    /// A shard has split before the first checkpoint, so the backup must begin again.
    is_overtaken: bool,
    /// The checkpoint to which changes are being copied, once every shard has given its clock.
    target: Option<Timestamp>,
    /// The latest checkpoint that has been reached.
    checkpoint: Option<Timestamp>,
    retention_cutoff: UnixMillis,
}

#[derive(Default)]
struct ShardBackup {
    copy: Option<ShardCopy>,
    pages: Vec<Page>,
    changes: Vec<Transaction>,
    after: Position,
    seals: Seals,
    /// Whether it has confirmed its seals since every shard's changes reached the target.
    has_confirmed: bool,
    /// Its clock, for the next checkpoint.
    clock: Option<Timestamp>,
    call: Option<usize>,
    /// When to send the next request, or to give up on the one in flight.
    due: Time,
}

/// What a backup would restore at one timestamp.
pub struct RestoredState {
    pub at: Timestamp,
    pub entries: Vec<Entry>,
    pub retention_cutoff: UnixMillis,
}

impl Backup {
    fn new(id: u64, slots: SlotMap) -> Backup {
        let (shards, copied) =
            (slots.shards().map(|_| ShardBackup::default()).collect(), slots.shard_count());
        Backup {
            id,
            shards,
            slots,
            copied,
            is_overtaken: false,
            target: None,
            checkpoint: None,
            retention_cutoff: 0,
        }
    }

    /// Takes a grant that names a new shard, whose changes are needed from the latest checkpoint on.
    fn follow_split(&mut self, shard: usize, grant: &LeaseGrant) {
        let slots = grant.extend(GroupId(shard as u16), self.slots.clone());
        // The grant may name a split that comes after one of another shard, so all are asked again.
        for shard in &mut self.shards {
            shard.has_confirmed = false;
            shard.clock = shard.clock.filter(|_| self.target.is_some());
        }
        let Some(checkpoint) = self.checkpoint else {
            coverage::reached("backup: a split overtakes the first leases");
            self.is_overtaken = true;
            return;
        };
        for child in slots.shards().skip(self.shards.len()) {
            coverage::reached("backup: a new shard is followed");
            let ancestor = &self.shards[usize::from(slots.ancestor(child, self.copied).0)];
            let copy = ancestor.copy.as_ref().map(ShardCopy::for_child);
            self.shards.push(ShardBackup {
                copy,
                after: Position::end_of(checkpoint),
                ..ShardBackup::default()
            });
        }
        self.slots = slots;
    }

    fn has_all_pages(&self) -> bool {
        let has_all = |it: &ShardBackup| it.copy.as_ref().is_some_and(|it| it.bookmark().is_none());
        self.shards.iter().all(has_all)
    }

    fn has_all_changes(&self) -> bool {
        let reached = |target| self.shards.iter().all(|it| it.after >= Position::end_of(target));
        self.target.is_some_and(reached)
    }

    fn lease(&self, seconds: u32) -> ControlRequest {
        let keep_after = self.checkpoint.unwrap_or_default();
        let restorable_to = self.checkpoint.map(|at| (at.0 / 1_000_000) as UnixMillis);
        ControlRequest::Lease(Lease {
            backup: self.id,
            keep_after,
            seconds,
            restorable_to,
            ..Lease::default()
        })
    }

    /// What to ask a shard next, unless it must wait for the others.
    fn next_request(&self, shard: usize) -> Option<ControlRequest> {
        let ShardBackup { copy, after, clock, has_confirmed, .. } = &self.shards[shard];
        let Some(copy) = copy else {
            let first = Lease {
                backup: self.id,
                seconds: LONG_RETENTION,
                begins: true,
                ..Lease::default()
            };
            return Some(ControlRequest::Lease(first));
        };
        let excluded = ExcludedShards::default();
        match (copy.bookmark(), self.target) {
            (Some(bookmark), _) => {
                Some(ControlRequest::Export(Export { backup: self.id, bookmark, excluded }))
            }
            (None, _) if self.has_all_changes() => {
                (!has_confirmed).then(|| self.lease(LONG_RETENTION))
            }
            (None, Some(target)) => (*after < Position::end_of(target))
                .then(|| changes_request(*after, target, excluded)),
            (None, None) => {
                (self.has_all_pages() && clock.is_none()).then(|| self.lease(LONG_RETENTION))
            }
        }
    }

    fn receive(&mut self, shard: usize, response: ControlResponse) -> Verdict {
        let own = &mut self.shards[shard];
        match &response {
            ControlResponse::Leased(grant) if !own.seals.confirm(&grant.epochs) => {
                return Err(Promise::WholeBackup.broken(format!("shard {shard} has lost a seal")));
            }
            ControlResponse::Page(page) => own.seals.add(page.seal),
            ControlResponse::History(it) => it.epochs.iter().for_each(|&it| own.seals.add(it)),
            _ => {}
        }
        match (response, &mut own.copy) {
            (ControlResponse::Leased(grant), _) if !grant.is_within(&self.slots) => {
                self.follow_split(shard, &grant)
            }
            (ControlResponse::Leased(grant), None) => {
                own.after = Position::end_of(grant.status.clock);
                own.copy = Some(ShardCopy::new(*grant));
            }
            (ControlResponse::Leased(_), _) if self.target.is_some() => own.has_confirmed = true,
            (ControlResponse::Leased(grant), Some(copy)) => {
                own.clock = Some(grant.status.clock.max(copy.newest()).max(own.after.at));
                self.retention_cutoff = self.retention_cutoff.max(grant.retention_cutoff);
            }
            (ControlResponse::Page(page), Some(copy)) => {
                copy.add_page(&page);
                own.pages.push(page);
            }
            (ControlResponse::History(report), Some(copy)) => {
                let (changes, through) = copy.changes_in(*report, own.after).map_err(|gap| {
                    Promise::WholeBackup.broken(format!("shard {shard}'s log is {gap:?}"))
                })?;
                own.changes.extend(changes);
                own.after = through;
            }
            _ => {}
        }
        self.advance_checkpoint();
        Ok(())
    }

    fn advance_checkpoint(&mut self) {
        let shards = &mut self.shards;
        match self.target {
            None if shards.iter().all(|shard| shard.clock.is_some()) => {
                self.target = shards.iter_mut().filter_map(|shard| shard.clock.take()).max();
            }
            Some(_) if shards.iter().all(|shard| shard.has_confirmed) => {
                shards.iter_mut().for_each(|shard| shard.has_confirmed = false);
                self.checkpoint = self.target.take();
            }
            _ => {}
        }
    }

    /// The earliest timestamp that can be restored.
    fn earliest(&self) -> Timestamp {
        let copies = self.shards.iter().flat_map(|shard| &shard.copy);
        copies.map(ShardCopy::newest).max().unwrap_or_default()
    }

    fn restore(&self, at: Timestamp) -> Result<RestoredState, Violation> {
        let restored = (0..self.copied).map(GroupId).zip(&self.shards).map(|(copied, pages)| {
            let family =
                self.slots.shards().filter(|&it| self.slots.ancestor(it, self.copied) == copied);
            pages.restore(family.flat_map(|it| &self.shards[usize::from(it.0)].changes), at)
        });
        let entries = restored.collect::<Result<Vec<_>, _>>();
        let entries = entries.map_err(|error| Promise::WholeBackup.broken(error.to_string()))?;
        Ok(RestoredState { at, entries: entries.concat(), retention_cutoff: self.retention_cutoff })
    }
}

impl ShardBackup {
    fn restore<'a>(
        &self,
        changes: impl Iterator<Item = &'a Transaction>,
        at: Timestamp,
    ) -> Result<Vec<Entry>, Malformed> {
        let copied_at =
            self.copy.iter().flat_map(|copy| copy.copied_at.clone()).collect::<Vec<_>>();
        if copied_at.len() > 1 {
            coverage::reached("backup: a shard is copied at several timestamps");
        }
        let mut roll_forward = RollForward::new(copied_at);
        let changes = changes.filter(|part| part.position.at <= at);
        let mut entries: Vec<_> =
            changes.filter_map(|part| roll_forward.add_change(part.clone())).collect();
        for page in &self.pages {
            entries.extend(roll_forward.add_page(page.at, page.entries.clone())?);
        }
        while let Some(last) = roll_forward.finish()? {
            entries.extend(last);
        }
        Ok(entries)
    }
}

impl Run {
    pub fn new_backup(&mut self) -> Backup {
        Backup::new(self.rng.bits(), self.cluster.slots())
    }

    /// Lets time pass until `end`, while the backup goes on.
    pub fn follow_until(&mut self, backup: &mut Backup, end: Time) -> Verdict {
        while self.cluster.now < end {
            for shard in 0..backup.shards.len() {
                self.poll_backup(backup, shard)?;
            }
            if backup.is_overtaken {
                *backup = Backup::new(backup.id, self.cluster.slots());
            }
            self.pass(millis(10).min(end - self.cluster.now))?;
        }
        Ok(())
    }

    fn poll_backup(&mut self, backup: &mut Backup, shard: usize) -> Verdict {
        let (now, own) = (self.cluster.now, &mut backup.shards[shard]);
        let answer = own.call.and_then(|call| self.cluster.history.calls[call].answer());
        if let Some(answer) = answer.cloned() {
            (own.call, own.due) = (None, now + millis(self.rng.pick(&[0, 0, 0, 30, 200])));
            if let Answer::Control(mut responses) = answer {
                let response = responses.pop().expect("one shard was asked");
                // A pin that is lost, as at an election, makes the next page a later one.
                if matches!(response, ControlResponse::Page(_)) && self.rng.chance(0.2) {
                    self.send_to_shard(
                        shard,
                        ControlRequest::ReleasePin(PinId::of_backup(backup.id)),
                    );
                }
                let known = backup.shards[shard].changes.len();
                backup.receive(shard, response)?;
                let has_read = backup.shards[shard].changes.len() > known;
                if has_read && tallyport_model::backup::CHANGES_BYTES.get() < 1 << 10 {
                    self.cluster.last_small_piece = now;
                }
            }
        }
        if backup.shards[shard].due <= now {
            let call = backup.next_request(shard).and_then(|it| self.send_to_shard(shard, it));
            let own = &mut backup.shards[shard];
            (own.call, own.due) = (call, if call.is_some() { now + seconds(4) } else { now });
        }
        Ok(())
    }

    fn send_to_shard(&mut self, shard: usize, control: ControlRequest) -> Option<usize> {
        let request = Request::Control { shard: Some(GroupId(shard as u16)), control };
        let running = self.cluster.running();
        (!running.is_empty()).then(|| self.cluster.request(self.rng.pick(&running), request))
    }

    /// Makes one more checkpoint and ends the leases. Returns the states at the earliest moment, at
    /// a random one, and at the latest.
    pub fn finish_backup(&mut self, mut backup: Backup) -> Result<[RestoredState; 3], Violation> {
        self.end_backup(&mut backup)
    }

    /// Follows a storm and the checks after it. Returns the backup's earliest state, its changes with
    /// each key's in order, and a random moment and the latest.
    pub fn back_up_one_more_storm(
        &mut self,
    ) -> Result<(RestoredState, Vec<Transaction>, [Timestamp; 2]), Violation> {
        let mut backup = self.new_backup();
        // A split waits until its shard has heard of a checkpoint, which the next one tells it.
        self.await_checkpoint(&mut backup)?;
        self.await_checkpoint(&mut backup)?;
        self.begin_storm();
        if self.cluster.setup.features.splits {
            self.schedule(millis(0), Action::Split);
        }
        self.follow_until(&mut backup, self.storm_until)?;
        self.recover()?;
        self.is_history_leased = true;
        self.make_last_calls()?;
        // The checkpoint that is under way was chosen before the last commits.
        self.await_checkpoint(&mut backup)?;
        let [first, middle, last] = self.end_backup(&mut backup)?;
        self.judge()?;
        let changes = backup.shards.into_iter().flat_map(|shard| shard.changes).collect();
        Ok((first, changes, [middle.at, last.at]))
    }

    fn await_checkpoint(&mut self, backup: &mut Backup) -> Verdict {
        let last = backup.checkpoint;
        self.eventually_copied(|run| {
            run.follow_until(backup, run.cluster.now + millis(300))?;
            Ok((last == backup.checkpoint).then(|| "the backup reaches no checkpoint".into()))
        })
    }

    fn end_backup(&mut self, backup: &mut Backup) -> Result<[RestoredState; 3], Violation> {
        self.await_checkpoint(backup)?;
        let last = backup.checkpoint;
        // The requests in flight must not renew the leases after they have been cut short.
        self.pass(seconds(4))?;
        let request = Request::Control { shard: None, control: backup.lease(1) };
        self.eventually(|run| {
            let machine = run.rng.pick(&run.cluster.running());
            let answer = run.call(machine, request.clone())?;
            Ok((!matches!(answer, Some(Answer::Control(_)))).then(|| format!("{answer:?}")))
        })?;
        let (earliest, latest) = (backup.earliest(), last.expect("there was no complaint"));
        let changes = backup.shards.iter().flat_map(|shard| &shard.changes);
        let commits =
            changes.map(|it| it.position.at).filter(|at| (earliest..=latest).contains(at));
        let between = self.rng.pick(&commits.chain([latest]).collect::<Vec<_>>());
        Ok([backup.restore(earliest)?, backup.restore(between)?, backup.restore(latest)?])
    }
}
