//! A queued command whose scripts must run in the session.
//!
//! It needs several requests, and keeps its place in the pipeline throughout. So the many callers of one
//! connection can each have a script under way across shards, as they can a `TXN`.

use tallyport_model::{Instant, Timestamp, coverage, request::Answer};

use super::{Entry, Pipeline};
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

impl Entry {
    /// If a command that is going alone has scripts, says whether they are now to begin in the session. Its
    /// first request is then one that is answered at once.
    pub(super) fn start_scripts(&mut self) -> Option<bool> {
        let run_here = self.rare().read_modify_write.as_ref()?.scripts_run_here()?;
        Some(run_here && !std::mem::replace(&mut self.is_in_session, true))
    }
}

impl Pipeline {
    /// Returns the response that the command is to be answered from, unless it has another request.
    #[inline(always)]
    pub(super) fn continue_scripts(
        &mut self,
        client: &Client,
        sequence: Sequence,
        response: Response,
    ) -> Option<Response> {
        if self.timed == 0 {
            return Some(response);
        }
        let Entry { rare, is_in_session, .. } = self.entry(sequence);
        let is_next = *is_in_session || matches!(response, Response::Answer(Answer::Outdated));
        match rare.as_mut().and_then(|it| it.read_modify_write.take_if(|_| is_next)) {
            Some(read_modify_write) => {
                self.resume_scripts(client, sequence, read_modify_write, response)
            }
            None => Some(response),
        }
    }

    #[inline(never)]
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
                entry.set_request(request);
                entry.rare().read_modify_write = Some(read_modify_write);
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
