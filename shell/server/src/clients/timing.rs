//! Times each request, from when its last byte was read until it is answered, for the slow log.
//!
//! The time is the worker's own, which is read once a turn, so a fast request costs no system call
//! and no allocation: only a summary that is put in a table and taken out again.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use slab::Slab;
use tallyport_model::{
    HashMap, Instant,
    request::{Answer, Outcome, Request, Ticket},
    request_stage::{RequestStage, StageTimes},
};
use tallyport_redis::{RequestSummary, Session, SlowRequest};

use crate::{observe::slowlog::SlowLog, system};

/// One worker's requests in flight. One whose client has gone is still logged, if it was slow.
pub struct RequestTimes {
    log: Arc<SlowLog>,
    worker: usize,
    /// When each request arrived, and its place in `started`.
    in_flight: HashMap<Ticket, (Instant, usize)>,
    /// A slab reuses the place that was freed last, which is still in the processor's cache.
    started: Slab<Started>,
    /// The coordinator's account of the request that it is about to answer.
    stages: Option<(Ticket, StageTimes)>,
}

struct Started {
    summary: RequestSummary,
    pipeline: Duration,
}

impl RequestTimes {
    pub fn new(log: Arc<SlowLog>, worker: usize) -> RequestTimes {
        RequestTimes {
            log,
            worker,
            in_flight: HashMap::default(),
            started: Slab::new(),
            stages: None,
        }
    }

    pub fn start(
        &mut self,
        (ticket, request): (Ticket, &Request),
        (session, address): (&Session, Option<SocketAddr>),
        now: Instant,
    ) {
        if self.log.threshold().is_some() {
            let summary = session.summarize(request, address);
            let arrived = session.read_at();
            let place = self.started.insert(Started { summary, pipeline: now - arrived });
            self.in_flight.insert(ticket, (arrived, place));
        }
    }

    /// Starts to bring what [`RequestTimes::finish`] will read into the processor's cache.
    #[inline]
    pub fn prefetch(&self, ticket: Ticket) {
        if let Some(&(_, place)) = self.in_flight.get(&ticket) {
            tallyport_model::prefetch(&self.started[place]);
        }
    }

    pub fn note_stages(&mut self, ticket: Ticket, stages: StageTimes) {
        self.stages = Some((ticket, stages));
    }

    pub fn finish(&mut self, ticket: Ticket, answer: &Answer, now: Instant) {
        let Some((arrived, place)) = self.in_flight.remove(&ticket) else { return };
        let Started { summary, pipeline } = self.started.remove(place);
        let duration = now - arrived;
        if self.log.threshold().is_some_and(|threshold| duration >= threshold) {
            let stages = self.stages.take().filter(|(of, _)| *of == ticket);
            let mut stages = stages.map(|(_, stages)| stages).unwrap_or_default();
            stages.add(RequestStage::Pipeline, pipeline);
            let (id, unix_seconds) = (self.log.next_id(), system::wall_time().0 / 1_000_000_000);
            let result = result_of(answer);
            let entry = SlowRequest { id, unix_seconds, duration, summary, result, stages };
            self.log.push(self.worker, entry);
        }
    }
}

fn result_of(answer: &Answer) -> &'static str {
    match answer {
        Answer::Final(Outcome::Committed { .. }) => "committed",
        Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_)) => "aborted",
        Answer::Unavailable | Answer::DiskFull => "UNAVAILABLE",
        Answer::Overloaded => "OVERLOADED",
        Answer::Unknown => "UNKNOWN",
        _ => "answered",
    }
}

#[cfg(test)]
mod tests {
    use tallyport_redis::{Call, Response, SlowLogCall, SlowLogResponse};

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
            times.start((Ticket(start), &request), (&session, None), at(start));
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
        assert!(times.in_flight.is_empty());
    }
}
