//! One turn of a simulated worker, and carrying out its effects.

use std::{collections::BTreeSet, sync::Arc};

use tallyport_model::{
    disk::{DiskOp, DiskRequest},
    event::Event,
    placement::{Role, ShardMap},
    request::Ticket,
};
use tallyport_node::{Effect, Input, Stop};

use super::{
    Cluster, MAX_RESTLESS_TURNS, Notice, TINY_CHUNK_BYTES, TURN, note_commits,
    surroundings::{Outcome, SimulatedTurn},
};
use crate::{
    cost::TurnCost,
    machine::{Machine, Thread},
    promise::{Promise, Verdict, ensure},
    rng::{Time, millis_of, wall_time},
    trace::say,
};

impl Cluster {
    pub(super) fn work(&mut self, index: usize) -> Verdict {
        if self.machines[index].disk.deadline() <= self.now {
            for event in self.machines[index].disk.advance(self.now) {
                self.post_disk_event(index, event);
            }
            return Ok(());
        }
        let process = self.machines[index].process.as_ref();
        if process.is_some_and(|it| it.wires.next_poll <= self.now) {
            return self.serve_links(index);
        }
        let Machine { process: Some(process), disk, .. } = &mut self.machines[index] else {
            unreachable!("a machine that is off has no deadline");
        };
        let overdue = process.overdue(self.now);
        ensure!(overdue.is_none(), Answered, "m{index} has left call {overdue:?} unanswered");
        if process.wall_fault < 0 && process.is_alone() {
            self.history.first_lone_slow_clock.get_or_insert(self.now);
        }
        let wall = process.wall(self.now);
        let thread = process.threads.iter_mut().min_by_key(|thread| thread.next_turn);
        let thread = thread.expect("there is one");
        let had_input = thread.has_input();
        let Some(effects) = thread.unsent.take() else {
            let now = process.clock.read(self.now);
            self.worst_wall_error = self.worst_wall_error.max(process.wall_error);
            self.history.has_lost_time |=
                process.has_slept && (process.wall_fault != 0 || !process.leapt.is_zero());
            let woke = Time(self.now.0.saturating_sub(self.setup.wake_up.as_nanos() as u64));
            let Thread { worker, inbox, requests, intake, restless_turns, .. } = thread;
            let mut turn = SimulatedTurn {
                clocks: (now, wall),
                woke: process.clock.read(woke.max(thread.stuck_until).min(self.now)),
                cpu_time: &mut thread.cpu_time,
                quota: thread.quota.as_mut().map(|quota| (quota, self.now)),
                disk,
                inbox,
                requests,
                intake,
                cost: TurnCost::begin(self.setup.slowdown),
                outcome: Outcome::default(),
            };
            worker.turn(&mut turn, now);
            let Outcome { effects, length, agreed_wall, clock, latest_timestamp } = turn.outcome;
            let agreed = agreed_wall.expect("every turn looks for calls");
            let has_come = agreed.reached <= wall_time(self.now) + self.worst_wall_error;
            ensure!(has_come, Durable, "m{index} takes {agreed:?} to have come");
            if let Some([earliest, latest]) = agreed.if_agreed() {
                let right = wall_time(self.now);
                // A wall clock that is set back while the machine sleeps hides that much of the sleep.
                let set_back =
                    (self.setup.skew + process.leapt + process.stood_still).as_millis() as i64;
                let hidden = if process.has_slept { set_back } else { 0 };
                // Until the next answer, a leap takes a node's readings of other clocks with it.
                let is_right = millis_of(right) <= latest + hidden
                    && earliest <= millis_of(right + self.worst_wall_error + process.leapt);
                ensure!(is_right, Durable, "m{index} goes by {earliest} to {latest} at {right:?}");
            }
            self.history.saw_clock(clock);
            self.leaps.check(clock, self.now, &self.setup, &self.history)?;
            (thread.unsent, thread.turn_clock) = (Some(effects), latest_timestamp);
            self.longest_turn = self.longest_turn.max((length, index));
            let is_restless = !had_input && worker.deadline().is_some_and(|due| due <= now);
            *restless_turns = if is_restless { *restless_turns + 1 } else { 0 };
            ensure!(*restless_turns < MAX_RESTLESS_TURNS, Recovers, "a worker on m{index} spins");
            (thread.stuck_until, thread.next_turn) = (self.now + length, self.now + length);
            if self.unchecked_answers.is_some() {
                return Ok(());
            }
            return thread
                .verify()
                .map_err(|it| Promise::Consistent.broken(format!("m{index}: {it}")));
        };
        let deadline = thread.worker.deadline().map_or(Time::NEVER, |due| process.clock.when(due));
        thread.next_turn = (if had_input { self.now } else { deadline }).max(self.now + TURN);
        for effect in effects {
            if self.machines[index].process.is_some() {
                self.carry_out(index, effect)?;
            }
        }
        Ok(())
    }

    fn check_deletions(&mut self, effect: &Effect) -> Verdict {
        let Effect::Disk(DiskRequest::Replica { group, replica, work }) = effect else {
            return Ok(());
        };
        match (work, &self.map) {
            (DiskOp::Drop, Some(map)) => {
                let leading = self.leaders().remove(group).map(|(_, leading)| leading);
                self.deletions.check_deletion(
                    *group,
                    *replica,
                    &map.groups[group],
                    leading.as_ref(),
                )
            }
            _ => self.deletions.check_work(*group, work),
        }
    }

    fn carry_out(&mut self, index: usize, effect: Effect) -> Verdict {
        self.check_deletions(&effect)?;
        let machine = &mut self.machines[index];
        let process = machine.process.as_mut().expect("effects come from running nodes");
        match effect {
            Effect::Answer(ticket, answer) if let Some(answers) = &mut self.unchecked_answers => {
                answers.push((ticket, answer, self.now));
            }
            Effect::Disk(request) if self.unchecked_answers.is_some() => {
                machine.disk.submit(request, self.now);
            }
            Effect::Answer(Ticket(call), answer) => {
                say!(self, "m{index} answers {call} {answer:?}");
                self.trace.absorb((self.now, call));
                process.calls.remove(&(call as usize));
                self.history.hear(call as usize, answer, self.now);
                self.notices.push_back(Notice::Ended(call as usize));
            }
            Effect::Joined(_) => {}
            Effect::Contended(_) if self.unchecked_answers.is_some() => {}
            Effect::Contended(Ticket(call)) => {
                self.history.calls[call as usize].is_contended = true
            }
            Effect::Located(..) => unreachable!("no client asks where a key is"),
            Effect::Admin(ticket, answer) => {
                say!(self, "m{index} admin answer {answer:?}");
                self.notices.push_back(Notice::Admin(ticket, answer));
            }
            Effect::Send(frame) if frame.route().to.node == machine.node => {
                let worker = frame.route().to.index;
                self.observe_within(index, &frame);
                self.post(index, worker, Input::Frame(frame));
            }
            Effect::Send(frame) => {
                let node = frame.route().to.node;
                // The grid may have a way to a node whose address the sender lacks.
                match self.route(index, node) {
                    Some(to) => self.send(index, to, Some(node), frame)?,
                    None => {
                        frame.envelopes().for_each(|envelope| self.note_attempt(&envelope));
                        self.send_by_links(index, frame);
                    }
                }
            }
            Effect::SendToAddress(address, frame) => {
                if let Some(to) = self.machine_at(index, &address) {
                    self.send(index, to, None, frame)?;
                }
            }
            Effect::Links(order) => self.order_links(index, order),
            Effect::Delivered(frame) => self.observe_within(index, &frame),
            Effect::Disk(request) => {
                say!(self, "m{index} disk asked {request:?}");
                if let DiskRequest::Replica { group, work: DiskOp::Ingest { rows, .. }, .. } =
                    &request
                    && self.setup.tuning.replication.message_bytes <= TINY_CHUNK_BYTES
                    && let Some(row) = rows.to_vec().last()
                    && self.furthest_rows.get(&(index, *group)) < Some(&row.name)
                {
                    self.furthest_rows.insert((index, *group), row.name.clone());
                    self.last_small_piece = self.now;
                }
                if let DiskRequest::Replica { group, work: DiskOp::Append(append), .. } = &request
                    && let Some(entry) = append.entries.last()
                {
                    self.history.elections.entry((*group, entry.position.term)).or_insert(self.now);
                }
                let wall = millis_of(wall_time(self.now) + self.worst_wall_error);
                note_commits(&request, &mut self.history, wall, self.now);
                machine.disk.submit(request, self.now);
            }
            Effect::WorkerMessage(worker, note) => {
                self.post(index, worker, Input::WorkerMessage(note))
            }
            Effect::Map(map) => {
                process.map = Some(map.clone());
                machine.disk.sync_counts.track(&map);
                return self.compare_map(index, map);
            }
            Effect::Event(event) => {
                let name = |node| {
                    self.homes.get(&node).map_or(format!("{node:?}"), |home| format!("m{home}"))
                };
                say!(self, "== m{index}: {}", event.describe(name));
                let has_diverged = matches!(event, Event::ReplicaDiverged { .. });
                ensure!(!has_diverged || self.expects_divergence, Durable, "m{index}: {event:?}");
                if let Event::Elected { group, .. } = event {
                    self.furthest_rows.retain(|&(_, other), _| other != group);
                }
                self.events.push((self.now, index, event));
            }
            Effect::Dispose(_) | Effect::Slow(..) | Effect::Users(_) | Effect::Addresses(_) => {}
            Effect::SyncCheckEnded => machine.disk.contents.unchecked_counts = None,
            Effect::CompareQuarantined(_, cuts) => machine.disk.contents.compare_quarantined(&cuts),
            Effect::DeleteQuarantined(cluster, cuts) => {
                machine.disk.contents.delete_quarantined(cluster, &cuts);
            }
            Effect::Stop(stop) => return self.stop(index, stop),
        }
        Ok(())
    }

    /// Ends a node that has asked for it, and leaves its files as a server would for its next life.
    fn stop(&mut self, index: usize, stop: Stop) -> Verdict {
        say!(self, "m{index} exits: {stop:?}");
        self.flush_links(index);
        let machine = &mut self.machines[index];
        let cluster = machine.process.as_ref().and_then(|it| Some(it.map.as_ref()?.cluster));
        let worse = machine.condition.worse(Some(machine.files().0), cluster);
        let is_spoiled = machine.disk_spoiled;
        let gives_up = matches!(stop, Stop::OldDisk(_) | Stop::Damaged(_) | Stop::Replaceable(_));
        ensure!(!gives_up || is_spoiled, Durable, "m{index}, with a good disk: {stop:?}");
        let may_fence = self.has_been_trusted || self.setup.tuning.placement.prefer_availability;
        let is_fenced = matches!(stop, Stop::Fenced(_));
        ensure!(!is_fenced || may_fence, Durable, "m{index} is fenced on nobody's word");
        // No fault makes bytes that are intact and senseless, or moves a whole cluster.
        let is_impossible = matches!(stop, Stop::Foreign(_) | Stop::Separated | Stop::Diverged(_))
            || stop == Stop::OtherHistory && !self.has_two_histories
            || matches!(stop, Stop::Relocated | Stop::Duplicate) && !is_spoiled;
        ensure!(!is_impossible, Recovers, "m{index} exits: {stop:?}");
        match stop {
            Stop::Drained | Stop::Relocated => self.stop_cleanly(index, None),
            Stop::Ticketed(ticket) => self.stop_cleanly(index, Some(ticket)),
            _ => self.crash(index),
        }
        let machine = &mut self.machines[index];
        match stop {
            Stop::OldDisk(_) => {
                machine.disk.last_marks.remove(&machine.node);
                (machine.condition, machine.is_proved_old) = (worse, true);
            }
            Stop::Damaged(_) => (machine.condition, machine.is_proved_old) = (worse, false),
            Stop::OldRelease(_) => self.releases.install_next(index),
            Stop::Staggered => machine.disk.contents.is_staggered = true,
            // Nothing is ever taken out of quarantine here, so a node that goes too soon loses data.
            Stop::Replaceable(cluster) | Stop::Fenced(cluster) => {
                let kept = machine.disk.contents.quarantine(cluster);
                self.erase(index);
                self.machines[index].disk.contents = kept;
            }
            _ => {}
        }
        self.notices.push_back(Notice::Exited(index, stop));
        Ok(())
    }

    fn compare_map(&mut self, index: usize, map: Arc<ShardMap>) -> Verdict {
        say!(self, "m{index} has map {}", map.version);
        if self.has_two_histories && self.map.as_ref().is_some_and(|it| it.lineage != map.lineage) {
            return Ok(());
        }
        if let Some(newest) = &self.map {
            // A node fences others in its own copy, under the version that it has.
            let is_fenced = |node| {
                [&map, newest]
                    .iter()
                    .any(|it| it.with_role(Role::Fenced).any(|other| other == node))
            };
            let unfenced = |map: &ShardMap| {
                let mut map = map.clone();
                map.members.retain(|&node, _| !is_fenced(node));
                map
            };
            let agrees = map.cluster == newest.cluster
                && (map.version != newest.version
                    || map == *newest
                    || unfenced(&map) == unfenced(newest));
            ensure!(agrees, Recovers, "there are two maps: {map:?} and {newest:?}");
        }
        if self.map.as_ref().is_none_or(|newest| newest.version < map.version) {
            self.check_version(&map)?;
            for (group, assignment) in &map.groups {
                let nodes: BTreeSet<_> = assignment.target.iter().map(|it| it.node()).collect();
                ensure!(
                    nodes.len() == assignment.target.len(),
                    Recovers,
                    "{group:?} doubles up: {assignment:?}"
                );
            }
            say!(self, "{map:?}");
            (self.setup.shards, self.history.owners.planned) =
                (map.shards, map.slots_with(u16::MAX));
            self.map = Some(map);
        }
        Ok(())
    }
}
