//! The part of a sweep that visits calls, which have no timers of their own.
//!
//! A pass over many calls is followed by a rest in proportion, so that passes take a bounded share of the
//! worker's time. Otherwise a backlog would slow the worker down, and so keep itself going.
//!
//! A rest never delays a call's last moment, since what is then left of the promised time is for the worker's turns.

use tallyport_model::{Clock, Instant};

use super::{CallId, Coordinator};
use crate::{
    deadline::Deadline,
    limits::{FEW_VISITS, LONGEST_REST, REST_PER_VISIT},
};

/// Until when each kind of pass rests.
#[derive(Default)]
pub(super) struct Rests {
    /// A look among the quiet calls that is only for their permits.
    looks: Instant,
    polls: Instant,
    /// A leader has changed since the last polls.
    has_changed: bool,
    /// The calls that will be overdue before the polls' rest ends, and when, with the first of them last.
    ending: Vec<(Instant, CallId)>,
}

fn rest_after(visits: usize, now: Instant) -> Instant {
    let beyond_few = u32::try_from(visits.saturating_sub(FEW_VISITS)).unwrap_or(u32::MAX);
    // mutant: sweeps_rest
    now + (REST_PER_VISIT * beyond_few).min(LONGEST_REST)
}

impl Coordinator {
    pub(super) fn sweep_calls(&mut self, has_changed: bool, clock: &mut Clock) {
        let now = clock.now();
        self.rests.has_changed |= has_changed;
        if now < self.rests.polls {
            return self.end_overdue_calls(clock);
        }
        // mutant: rest_remembers_new_leader
        let has_changed = std::mem::take(&mut self.rests.has_changed);
        let wants_permits = self.admission.queued() > 0 && now >= self.rests.looks;
        if has_changed || now >= self.next_look || wants_permits {
            self.look_among_quiet_calls(has_changed, now);
        }
        self.poll_listed(has_changed, clock);
        self.list_ending_calls(now);
    }

    fn list_ending_calls(&mut self, now: Instant) {
        let Rests { polls, ending, .. } = &mut self.rests;
        ending.clear();
        if *polls <= now {
            return;
        }
        ending.extend(self.to_poll.iter().filter_map(|&(index, serial)| {
            let submitted = self.calls.get(index)?.submitted;
            let due = Deadline::after(submitted, &self.context.tuning).replies_due();
            // mutant: rest_delays_no_answer
            (due < *polls).then_some((due, (index, serial)))
        }));
        ending.sort_unstable_by(|first, second| second.cmp(first));
    }

    fn end_overdue_calls(&mut self, clock: &mut Clock) {
        while let Some((_, (index, serial))) = self.rests.ending.pop_if(|it| it.0 <= clock.now()) {
            if self.calls.get(index).is_some_and(|it| it.serial == serial) {
                self.drive(index, None, clock);
            }
        }
    }

    /// Hands the quiet calls to the sweeps whose time will be up before the next look. While requests
    /// wait, it also takes back the permits that the others are not using.
    fn look_among_quiet_calls(&mut self, has_changed: bool, now: Instant) {
        self.next_look = now + self.context.tuning.ping_delay;
        let mut quiet = std::mem::take(&mut self.quiet);
        self.rests.looks = rest_after(quiet.len(), now);
        quiet.retain(|&(index, serial)| {
            let Some(call) = self.calls.get_mut(index).filter(|it| it.serial == serial) else {
                return false;
            };
            if has_changed || call.is_to_poll || call.quiet_until < self.next_look {
                call.is_listed_as_quiet = false;
                if !call.admission.is_queued() && !std::mem::replace(&mut call.is_to_poll, true) {
                    self.to_poll.push((index, serial));
                }
                return false;
            }
            if self.admission.queued() > 0 && call.may_have_idle_permits(&self.context.tuning, now)
            {
                self.release_idle_permits(index, now);
            }
            true
        });
        self.quiet = quiet;
    }

    fn poll_listed(&mut self, has_changed: bool, clock: &mut Clock) {
        let now = clock.now();
        let mut listed = std::mem::replace(&mut self.to_poll, std::mem::take(&mut self.polled));
        self.rests.polls = rest_after(listed.len(), now);
        for (index, serial) in listed.drain(..) {
            let Some(call) = self.calls.get_mut(index).filter(|it| it.serial == serial) else {
                continue;
            };
            // mutant: new_leader_ends_quiet
            if now < call.quiet_until && !has_changed {
                self.to_poll.push((index, serial));
                if call.may_have_idle_permits(&self.context.tuning, now) {
                    self.release_idle_permits(index, now);
                }
                continue;
            }
            call.is_to_poll = false;
            self.note_dropped_read(index, now);
            self.release_idle_permits(index, now);
            self.drive(index, None, clock);
        }
        self.polled = listed;
    }
}
