//! How the node's response to a call becomes the reply that was waiting for it.

use tallyport_model::{
    request::{Answer, Outcome, Snapshot},
    step::{OutputsRef, Reason},
};

use crate::{
    api::{Call, Response, SlowLogResponse},
    client::{Awaited, Client, read_modify_write::Next},
    commands::{acl, client, cluster, connection, history, pubsub, server, slowlog, snapshots},
    error::{Limit, Result},
    reply::{
        ReplyFormat,
        outcome::{self, reply_from, settled},
    },
    resp::Replies,
};

impl super::Session {
    /// The connection is closing. A login that is still being checked counts as failed, since a client
    /// that guesses can take a slow answer for a no.
    pub fn abandon_login(&mut self) {
        if let Some(Awaited::LogIn(login)) = &self.client.awaited {
            self.client.replies.audit.note_login(&login.user, false);
        }
    }
}

impl Client {
    /// Writes the reply that was waiting for this response, or returns the error that it is.
    #[inline(always)]
    pub fn resume(&mut self, awaited: Awaited, mut response: Response) -> Result {
        self.resume_in_place(awaited, &mut response)
    }

    /// The same without moving the response, which is large, unless it is an unusual one.
    #[inline(always)]
    pub fn resume_in_place(&mut self, awaited: Awaited, response: &mut Response) -> Result {
        match (awaited, &*response) {
            (
                Awaited::Single(reply_format),
                Response::Answer(
                    Answer::Snapshot { outputs, .. }
                    | Answer::Final(Outcome::Committed { outputs, .. }),
                ),
            ) => reply_from(&reply_format, outputs.view(), &mut self.replies),
            (Awaited::Outcome, Response::Answer(Answer::Final(outcome))) => {
                outcome::reply_to_id(outcome, &mut self.replies)
            }
            (awaited, _) => {
                self.resume_otherwise(awaited, std::mem::replace(response, Response::Done))
            }
        }
    }

    /// The same for the answer to a read, which is copied only if it is for an unusual command.
    #[inline(always)]
    pub fn resume_read(&mut self, awaited: Awaited, snapshot: Snapshot) -> Result {
        match awaited {
            Awaited::Single(format) => {
                let result = reply_from(&format, snapshot.outputs, &mut self.replies);
                format.discard();
                result
            }
            awaited => self.resume_otherwise(awaited, Response::Answer(snapshot.to_answer())),
        }
    }

    #[inline(never)]
    fn resume_otherwise(&mut self, awaited: Awaited, response: Response) -> Result {
        let replies = &mut self.replies;
        match (awaited, response) {
            (Awaited::Failure(error), _) => return Err(error),
            (Awaited::LogIn(login), Response::Verified(proven)) => {
                connection::conclude(self, *login, Ok(proven))?;
            }
            (Awaited::LogIn(login), Response::Refused(line)) => {
                connection::conclude(self, *login, Err(line.into()))?;
            }
            (Awaited::PubSub(format), response) => pubsub::reply(format, response, replies)?,
            (Awaited::Subscriptions(topics, is_adding), Response::Done) => {
                self.note_subscriptions(topics, is_adding)
            }
            (Awaited::Reset, Response::Done) => {
                self.subscriptions = Default::default();
                connection::reset(self)?;
            }
            (awaited, Response::Refused(line)) => {
                if let Awaited::Watch(_) = awaited {
                    // `EXECABORT` reads as final, so it must not follow a refusal that will pass.
                    let will_pass =
                        line.starts_with("UNAVAILABLE") || line.starts_with("OVERLOADED");
                    self.block.watch_failed = true;
                    self.block.watch_was_invalid |= !will_pass;
                }
                return Err(line.into());
            }
            (Awaited::RestoreFence(id, epoch, edit), Response::Answer(answer)) => {
                acl::edit_unless_fenced(self, id, epoch, *edit, answer)?
            }
            (Awaited::SetUser, Response::UsersEdited { .. }) => replies.ok(),
            (Awaited::DeleteUsers, Response::UsersEdited { removed }) => {
                replies.integer(removed as i64);
            }
            (Awaited::ReadModifyWrite(read_modify_write), response) => {
                self.carry_on(read_modify_write.resume(response)?)?
            }
            (Awaited::Outcome, Response::Answer(Answer::NoOutcome)) => replies.nil_array(),
            (Awaited::Outcome, Response::Answer(answer)) => {
                outcome::reply_to_id(&settled(answer)?, replies)?;
            }
            (Awaited::Exec(reply_formats), Response::Answer(answer)) => {
                outcome::reply_to_exec(&reply_formats, &settled(answer)?, replies)?;
            }
            (Awaited::WholeSets(_, block), Response::Answer(Answer::Snapshot { outputs, .. }))
                if outputs.has_failed(Reason::TooLarge) =>
            {
                self.start_read_modify_write(*block)?;
            }
            (
                Awaited::Single(reply_format) | Awaited::WholeSets(reply_format, _),
                Response::Answer(answer),
            ) => {
                reply_to_command(reply_format, answer, replies)?;
            }
            (Awaited::Watch(keys), Response::Answer(Answer::Snapshot { at, .. })) => {
                self.block.watch(keys, at);
                replies.ok();
            }
            (Awaited::Watch(_), Response::Answer(refusal)) => {
                self.block.watch_failed = true;
                return Err(settled(refusal).expect_err("a read has no outcome"));
            }
            (Awaited::Pin, Response::Answer(answer)) => snapshots::begun(self, answer)?,
            (Awaited::Unpin, Response::Answer(_)) => {}
            (Awaited::Archive, Response::Answer(answer)) => {
                snapshots::reply_to_archive(self, answer)?
            }
            (Awaited::NewRetention(seconds), Response::Moment(moment)) => {
                snapshots::set_retention(self, seconds, moment)?;
            }
            (Awaited::Retention(set), Response::Answer(answer)) => {
                snapshots::reply_to_retention(self, set, answer)?;
            }
            (Awaited::History(period), Response::Answer(answer)) => {
                history::reply(self, period, answer)?
            }
            (Awaited::Changes(consumer), Response::Answer(answer)) => {
                consumer.resume(self, answer)?
            }
            (Awaited::Locate, Response::Location(location)) => {
                server::reply_to_locate(location, replies)?;
            }
            (Awaited::Topology(format), Response::Topology(topology)) => {
                cluster::reply(format, topology.as_deref(), self)?;
            }
            (Awaited::Admin, Response::Admin(result)) => {
                replies.bulk(result.map_err(|complaint| format!("ERR {complaint}"))?);
            }
            (Awaited::Info(sections), Response::InfoFields(info_fields)) => {
                server::reply_to_info(&sections, info_fields, self);
            }
            (Awaited::ClientInfo, Response::Moment(moment)) => {
                let line = self.describe(
                    false,
                    0,
                    self.replies.memory() + self.block.memory(),
                    moment.now,
                );
                self.replies.verbatim(&line);
            }
            (Awaited::Clients(reply), Response::Clients(found)) => {
                client::reply_with_found(self, reply, found)?
            }
            (Awaited::SlowLog, Response::SlowLog(response)) => slowlog::reply(self, response),
            (
                Awaited::Settings(names),
                Response::SlowLog(SlowLogResponse::Settings { threshold_micros, max_len }),
            ) => {
                let values = [
                    (slowlog::THRESHOLD, &*threshold_micros.to_string()),
                    (slowlog::MAX_LEN, &*max_len.to_string()),
                ];
                server::reply_with_settings(&names, &values, replies);
            }
            (_, response) => panic!("{response:?} does not answer the call that was made"),
        }
        Ok(())
    }

    /// Does what a read-modify-write asks for.
    fn carry_on(&mut self, next: Next) -> Result {
        match next {
            // It has yet to ask for anything that could take effect.
            Next::Ask(_, read_modify_write)
                if self
                    .block_allowance
                    .is_some_and(|most| read_modify_write.has_outgrown(most)) =>
            {
                Err(Limit::Memory.into())
            }
            Next::AskTime(read_modify_write) => {
                self.call(Call::Moment, Awaited::ReadModifyWrite(read_modify_write))
            }
            Next::Ask(request, read_modify_write) => {
                self.request(request, Awaited::ReadModifyWrite(read_modify_write))
            }
            Next::Finish(ending, response) => self.resume(ending.into(), response),
            Next::Reply(reply_format) => {
                reply_format.reply(OutputsRef::default(), &mut self.replies);
                Ok(())
            }
            Next::Exec(exec) => self.exec(exec),
        }
    }
}

/// Replies to a command outside any block.
fn reply_to_command(reply_format: ReplyFormat, answer: Answer, replies: &mut Replies) -> Result {
    match settled(answer)? {
        Outcome::Committed { outputs, .. } => reply_from(&reply_format, outputs.view(), replies),
        Outcome::Aborted(fault) => Err(reply_format.error(fault.reason)),
        Outcome::Stopped(stop) => Err(outcome::error_of(&stop)),
    }
}
