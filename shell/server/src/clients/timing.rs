//! Times each request, from when its last byte was read until it is answered, for the slow log.
//!
//! The time is the worker's own, which is read once a turn, so a request costs no system call and no
//! allocation: only a copy of its first steps. If it is slow, that note changes places with the log's oldest.

use std::{sync::Arc, time::Duration};

use tallyport_connections::tickets::place_of;
use tallyport_model::{
    Instant,
    request::{Answer, Outcome, Request, Ticket},
    request_stage::{RequestStage, StageTimes},
};
use tallyport_redis::{RequestNote, Session};

use crate::{
    observe::slowlog::{Entry, SlowLog},
    system,
};

/// The notes in later places give their buffers back, since only a burst reaches them.
const KEPT_NOTES: usize = 4096;
/// The result of a request that was neither a write nor refused.
const ANSWERED: &str = "answered";

/// One worker's requests in flight. One whose client has gone is still logged, if it was slow.
pub struct RequestTimes {
    log: Arc<SlowLog>,
    worker: usize,
    /// By the places of their tickets. The one that was freed last is used next, and is still in the processor's cache.
    started: Vec<Started>,
    /// The coordinator's account of the request that it is about to answer.
    stages: Option<(Ticket, StageTimes)>,
}

#[derive(Default)]
struct Started {
    ticket: Option<Ticket>,
    read_at: Instant,
    started_at: Instant,
    note: RequestNote,
}

impl RequestTimes {
    pub fn new(log: Arc<SlowLog>, worker: usize) -> RequestTimes {
        RequestTimes { log, worker, started: Vec::new(), stages: None }
    }

    #[inline]
    pub fn start(&mut self, ticket: Ticket, request: &Request, session: &Session, now: Instant) {
        if self.log.threshold_nanos().is_none() {
            return;
        }
        if place_of(ticket) >= self.started.len() {
            self.started.resize_with(place_of(ticket) + 1, Started::default);
        }
        let started = &mut self.started[place_of(ticket)];
        (started.ticket, started.read_at, started.started_at) =
            (Some(ticket), session.read_at(), now);
        session.note_request(request, &mut started.note);
    }

    pub fn note_stages(&mut self, ticket: Ticket, stages: StageTimes) {
        self.stages = Some((ticket, stages));
    }

    #[inline]
    pub fn finish(&mut self, ticket: Ticket, answer: &Answer, now: Instant) {
        self.finish_with(ticket, || result_of(answer), now);
    }

    /// The same for a read that has its snapshot.
    #[inline]
    pub fn finish_read(&mut self, ticket: Ticket, now: Instant) {
        self.finish_with(ticket, || ANSWERED, now);
    }

    #[inline(always)]
    fn finish_with(&mut self, ticket: Ticket, result: impl FnOnce() -> &'static str, now: Instant) {
        let place = place_of(ticket);
        let Some(started) = self.started.get_mut(place) else { return };
        if started.ticket.take_if(|its| *its == ticket).is_none() {
            return;
        }
        let nanos = now.0.saturating_sub(started.read_at.0);
        if self.log.threshold_nanos().is_some_and(|threshold| nanos >= threshold) {
            self.log_slow(ticket, result(), Duration::from_nanos(nanos));
        }
        if place >= KEPT_NOTES {
            self.started[place].note = RequestNote::default();
        }
    }

    #[inline(never)]
    fn log_slow(&mut self, ticket: Ticket, result: &'static str, duration: Duration) {
        let Started { read_at, started_at, note, .. } = &mut self.started[place_of(ticket)];
        let stages = self.stages.take().filter(|(of, _)| *of == ticket);
        let mut stages = stages.map(|(_, stages)| stages).unwrap_or_default();
        stages.add(RequestStage::Pipeline, *started_at - *read_at);
        let (id, unix_seconds) = (self.log.next_id(), system::wall_time().0 / 1_000_000_000);

        let entry =
            Entry { id, unix_seconds, duration, note: std::mem::take(note), result, stages };
        *note = self.log.push(self.worker, entry).map(|oldest| oldest.note).unwrap_or_default();
    }
}

fn result_of(answer: &Answer) -> &'static str {
    match answer {
        Answer::Final(Outcome::Committed { .. }) => "committed",
        Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_)) => "aborted",
        Answer::Unavailable | Answer::DiskFull => "UNAVAILABLE",
        Answer::Overloaded => "OVERLOADED",
        Answer::Unknown => "UNKNOWN",
        _ => ANSWERED,
    }
}

#[cfg(test)]
mod tests {
    use tallyport_redis::{Call, Response, SlowLogCall, SlowLogResponse, SlowRequest};

    use super::*;

    /// Three writes arrive in two reads, and each is answered at the given time.
    #[test]
    fn a_command_waits_in_the_pipeline_from_when_its_last_byte_was_read() {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let log = Arc::new(SlowLog::new(1));
        let mut times = RequestTimes::new(log.clone(), 0);
        let mut session = Session::new(1);
        let reads = [(0, "SET a 1\r\nSET b 1\r\nSET c"), (90, " 1\r\n"), (200, "SET d 1\r\n")];
        let mut reads = reads.into_iter().peekable();
        for (start, end) in [(0, 100), (100, 101), (101, 130), (200, 201)] {
            while let Some((time, bytes)) = reads.next_if(|(time, _)| *time <= start) {
                session.receive(bytes.as_bytes(), at(time));
            }
            let Some((id, Call::Request(request))) = session.poll(at(start)) else { panic!() };
            times.start(Ticket(start), &request, &session, at(start));
            times.finish(Ticket(start), &Answer::Overloaded, at(end));
            session.respond(id, Response::Answer(Answer::Overloaded));
        }
        let SlowLogResponse::Entries(entries) = log.serve(SlowLogCall::Get(9)) else { panic!() };
        let millis = |entry: &SlowRequest| {
            (entry.duration.as_millis(), entry.stages.get(RequestStage::Pipeline).as_millis())
        };
        assert_eq!(
            entries.iter().map(millis).collect::<Vec<_>>(),
            [(40, 11), (101, 100), (100, 0)]
        );
        assert!(times.started.iter().all(|it| it.ticket.is_none()));
    }
}
