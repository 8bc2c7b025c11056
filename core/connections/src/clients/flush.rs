//! The second half of a worker's turn for its clients: writing to each, and reviewing those in some rare state.

use std::{cmp::Reverse, sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_model::Instant;

use super::{BURST, Clients, backlog::LOOK_INTERVAL};
use crate::Stream;

/// The replies of a connection with a whole burst in flight are coalesced for this long after a write, or until they fill a buffer.
pub(super) const COALESCE_DELAY: Duration = Duration::from_micros(500);
/// While the network is congested, those of a connection with any call in flight are, for this long.
const CONGESTED_DELAY: Duration = Duration::from_millis(25);

/// When a connection's held refusals are due, and when its blocking pop is to look again.
#[derive(Default)]
struct Dues {
    refusals: Option<Instant>,
    look: Option<Instant>,
}

impl<S: Stream> Clients<S> {
    /// Ends the turn: writes once to each connection that has something.
    pub fn flush(&mut self, now: Instant) {
        while let Some(&Reverse((at, key))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if let Some(connection) = self.connections.get_mut(key) {
                connection.timer.take_if(|timer| *timer == at);
                self.schedule_flush(key);
            }
        }
        let mut to_flush = std::mem::take(&mut self.to_flush);
        to_flush.drain(..).for_each(|key| self.flush_one(key, now));
        self.to_flush = to_flush;
        self.delivered_in_turn = 0;
        if self.commands > 0 {
            let totals = &self.load.work[usize::from(self.worker)];
            totals.commands.fetch_add(std::mem::take(&mut self.commands), Relaxed);
        }
        self.usage.report_if_due(&self.load, &self.policy.users, now);
        self.check_large_page(now);
        self.free_idle_buffers(now);
        self.keep_within_budget();
        self.admit_large_requests(now);
    }

    fn flush_one(&mut self, key: usize, now: Instant) {
        if self.connections.contains(key) && self.write_and_review(key, now).is_none() {
            self.close(key);
        }
    }

    /// Returns nothing if the connection is to be closed.
    #[inline(always)]
    fn write_and_review(&mut self, key: usize, now: Instant) -> Option<()> {
        let unit = self.unit();
        let connection = &mut self.connections[key];
        let commands = connection.session.take_command_count();
        self.commands += commands;
        self.period.count(key, &mut connection.recent_commands, commands);
        let refusals = connection.session.take_refusal_count();
        if commands > 0 || refusals > 0 {
            let usage = self.usage.of(&connection.session, &mut connection.usage);
            usage.commands += commands;
            usage.refusals += u64::from(refusals);
        }
        connection.session.settle(now);
        let is_undisturbed = !self.closing && connection.is_undisturbed();
        let dues = if is_undisturbed {
            connection.withheld = 0;
            connection.session.limit_output(unit);
            Dues::default()
        } else {
            self.review_before_write(key, unit, now)?
        };

        let connection = &mut self.connections[key];
        let (calls, delay) =
            if self.is_congested { (1, CONGESTED_DELAY) } else { (BURST, COALESCE_DELAY) };
        let unsent = connection.session.output().len();
        let write_at = (connection.calls >= calls && (1..unit).contains(&unsent))
            .then(|| connection.after_last_write(delay))
            .filter(|&at| now < at);
        let may_write = write_at.is_none() && connection.write(now).ok()?;
        if !is_undisturbed || connection.is_backed_up {
            self.review_after_write(key, write_at, dues, now)?;
        } else if let Some(at) = write_at {
            self.set_timer(key, at);
        }

        let connection = &mut self.connections[key];
        connection.update_count(&mut self.pipelining);
        // The session may have stopped for want of room, and no event will say so.
        let has_more =
            connection.session.needs_poll() || may_write || connection.has_input_to_take();
        connection.update_buffered(&mut self.buffered);
        connection.idle_look.get_or_insert_with(|| self.idle_looks.add(key, now));
        (connection.to_flush, connection.was_read) = (false, false);
        self.collect_audit_entries(key);
        if has_more {
            self.add_to_rotation(key);
        }
        Some(())
    }

    #[inline(never)]
    fn review_before_write(&mut self, key: usize, unit: usize, now: Instant) -> Option<Dues> {
        let has_backlog = self.has_backlog(key);
        let spare = if has_backlog { self.spare_share() } else { 0 };
        let connection = &mut self.connections[key];
        let bytes = connection.wire.send_spooled(unit).ok()?;
        connection.note_written(bytes, now);
        connection.withheld =
            connection.review_departure(now).max(connection.review_backlog(unit, spare));
        self.backlogs -= usize::from(has_backlog && connection.backlog.is_none());
        let refusals = connection.session.release_refusals(&mut self.resends, now);
        let look = connection.review_blocked(&self.load, (self.worker, key), now);
        Some(Dues { refusals, look })
    }

    /// `write_at` is set if the write has been put off.
    #[inline(never)]
    fn review_after_write(
        &mut self,
        key: usize,
        write_at: Option<Instant>,
        dues: Dues,
        now: Instant,
    ) -> Option<()> {
        let connection = &mut self.connections[key];
        let review_at = write_at.or_else(|| connection.review_stall(now));
        // Output that is left over brings another flush, and until then refusals may find no room.
        let refusals_due = dues.refusals.filter(|&due| due > now || connection.is_all_written());
        if let Some(at) = review_at.into_iter().chain(refusals_due).chain(dues.look).min() {
            self.set_timer(key, at);
        }

        let connection = &mut self.connections[key];
        match connection.session.large_command() {
            None => self.large_requests.dequeue(key, &mut connection.arriving),
            Some(_) if connection.arriving.is_some() => {}
            Some(_) => connection.arriving = Some(self.large_requests.enqueue(key, now)),
        }
        let session = &connection.session;
        let idle = !session.needs_poll() && !session.is_waiting() && session.output().is_empty();
        let is_over = session.is_finished() || connection.ended && idle;
        if is_over && !connection.wire.has_spooled_output() && connection.finish(now) {
            return None;
        }
        // Neither a node that stops nor an operator who has ended a session waits on a client's whim.
        if self.closing || connection.session.is_dismissed() {
            connection.end();
            if connection.linger.as_ref().is_some_and(|it| it.is_overdue(connection.is_backed_up)) {
                return None;
            }
        }
        if connection.linger.is_some() {
            self.look_at.get_or_insert(now + LOOK_INTERVAL);
        }
        Some(())
    }

    fn set_timer(&mut self, key: usize, at: Instant) {
        let connection = &mut self.connections[key];
        if connection.timer.is_none_or(|timer| at < timer) {
            connection.timer = Some(at);
            self.timers.push(Reverse((at, key)));
        }
    }

    /// What each connection with a backlog may add to its output, although a buffer may double as it grows.
    fn spare_share(&self) -> usize {
        self.room_for_blocks() / self.load.connections.len() / self.backlogs.max(1) / 4
    }
}
