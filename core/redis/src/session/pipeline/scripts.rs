//! A queued command whose scripts must run in the session.
//!
//! It needs several requests, and keeps its place in the pipeline throughout. So the many callers of one
//! connection can each have a script under way across shards, as they can a `TXN`.

use tallyport_model::{
    Instant, Timestamp, coverage,
    request::{Answer, Request},
};

use super::Pipeline;
use crate::{
    api::{Moment, Response, Sequence},
    client::{
        Awaited, Client,
        multi::Exec,
        read_modify_write::{Next, ReadModifyWrite},
    },
    error::{Error, Limit},
};

fn refusal(error: Error) -> Response {
    Response::Refused(error.into_text().into_owned())
}

impl Pipeline {
    /// The first request of a command that goes alone, if it has scripts. If those are to run here, it
    /// is one that is answered at once.
    pub(super) fn start_scripts(&mut self, sequence: Sequence) -> Option<Request> {
        let entry = self.entry(sequence);
        let run_here = entry.read_modify_write.as_ref()?.scripts_run_here()?;
        let request = entry.request.take();
        let is_beginning = run_here && !std::mem::replace(&mut entry.is_in_session, true);
        if is_beginning { Some(Request::ScriptTime { work: 0 }) } else { request }
    }

    /// Returns the response that the command is to be answered from, unless it has another request.
    #[inline]
    pub(super) fn continue_scripts(
        &mut self,
        client: &Client,
        sequence: Sequence,
        response: Response,
    ) -> Option<Response> {
        let entry = self.entry(sequence);
        let is_left_to_session = || matches!(response, Response::Answer(Answer::Outdated));
        let is_in_session = entry.is_in_session;
        match entry.read_modify_write.take_if(|_| is_in_session || is_left_to_session()) {
            Some(read_modify_write) => {
                self.resume_scripts(client, sequence, read_modify_write, response)
            }
            None => Some(response),
        }
    }

    fn resume_scripts(
        &mut self,
        client: &Client,
        sequence: Sequence,
        mut read_modify_write: Box<ReadModifyWrite>,
        response: Response,
    ) -> Option<Response> {
        coverage::reached("a queued script runs in its session");
        self.timed -= 1;
        let memory = read_modify_write.memory();
        let moment = self.moment.expect("it was compiled at some time");
        read_modify_write.renew_rights(&client.access);
        let mut next = read_modify_write.resume_queued(response);
        while let Ok(Next::AskTime(read_modify_write)) = next {
            next = read_modify_write.resume(Response::Moment(moment));
        }
        let no_outputs =
            Response::Answer(Answer::Snapshot { at: Timestamp(0), outputs: Default::default() });
        let (awaited, response) = match next {
            Ok(Next::Ask(_, it))
                if client.block_allowance.is_some_and(|most| it.has_outgrown(most)) =>
            {
                return Some(refusal(Limit::Memory.into()));
            }
            Ok(Next::Ask(request, read_modify_write)) => {
                if read_modify_write.is_awaiting_clock() {
                    // Even a time that was told in this turn may be too early for it.
                    self.moment =
                        Some(Moment { now: Instant(moment.now.0.saturating_sub(1)), ..moment });
                }
                let growth = read_modify_write.memory().saturating_sub(memory);
                (self.timed, self.request_bytes) = (self.timed + 1, self.request_bytes + growth);
                let entry = self.entry(sequence);
                (entry.request, entry.read_modify_write) = (Some(request), Some(read_modify_write));
                (entry.is_in_session, entry.must_go_alone) = (true, true);
                entry.bytes += growth;
                return None;
            }
            Ok(Next::Finish(ending, response)) => (ending.into(), response),
            Ok(Next::Reply(reply_format)) => (Awaited::Single(reply_format), no_outputs),
            Ok(Next::Exec(Exec::Trivial(reply_formats))) => {
                (Awaited::Exec(reply_formats), no_outputs)
            }
            Ok(Next::Exec(_) | Next::AskTime(_)) => unreachable!("neither ends a queued command"),
            Err(error) => (Awaited::Failure(error.clone()), refusal(error)),
        };
        self.entry(sequence).awaited = Some(awaited);
        Some(response)
    }
}
