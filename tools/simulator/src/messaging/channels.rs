//! Publishers send numbered messages: alone, in blocks and from scripts, of which some fail and some are
//! resent. A subscriber gets only what succeeded, once and in order, and misses none unless it is closed.
//! A block that has read another's write publishes after that one.

use std::collections::VecDeque;

use tallyport_model::{coverage, integer};

use super::server::{Connection, Servers};
use crate::{
    promise::{Verdict, ensure},
    run::Run,
    statement::Reply,
};

/// So many publishers are connected, and as many subscribers.
const CLIENTS: usize = 3;

/// The ways to publish the message `#`. The last two fail.
const FORMS: [&str; 11] = [
    "PUBLISH news #",
    "PUBLISH news #",
    "MULTI; PUBLISH news #; EXEC",
    "MULTI; PUBLISH news #; SET said:{1} #; SET said:{2} #; EXEC",
    "MULTI; TXID news-#; SET said:{1} #; PUBLISH news #; EXEC",
    "EVAL \"redis.call('set', 'said:{2}', ARGV[1]) return redis.call('publish', 'news', ARGV[1])\" 0 #",
    "MULTI; GETSET said:{1} #; PUBLISH news #; EXEC",
    "MULTI; GETSET said:{2} #; SET said:{1} #; PUBLISH news #; EXEC",
    "MULTI; GET said:{1}; PUBLISH news #; EXEC",
    "MULTI; PUBLISH news #; SET said:{1} text; INCR said:{1}; EXEC",
    "EVAL \"redis.call('publish', 'news', ARGV[1]) error('no')\" 0 #",
];

struct Message {
    publisher: usize,
    must_fail: bool,
    writes: bool,
    /// The last reply to each copy of its commands.
    replies: Vec<Reply>,
    copies: usize,
}

impl Message {
    /// A later copy may only have found the receipt of one that was answered `UNKNOWN`.
    fn was_published(&self) -> bool {
        self.replies.first().is_some_and(|reply| reply.error_code().is_none())
    }

    /// The message whose write its block has read, if any.
    fn predecessor(&self) -> Option<usize> {
        let Reply::Array(replies) = self.replies.first()? else { return None };
        let Reply::Bulk(read) = replies.first()? else { return None };
        integer(read).map(|it| it as usize)
    }

    fn was_refused(&self) -> bool {
        let refusals =
            self.replies.iter().filter(|it| it.error_code().is_some_and(|code| code != "UNKNOWN"));
        self.must_fail || refusals.count() == self.copies
    }
}

struct Publisher {
    connection: Connection,
    /// For each reply to come, the message whose fate it tells.
    awaited: VecDeque<Option<usize>>,
}

struct Subscriber {
    connection: Connection,
    /// The first message that was sent after its subscription was confirmed.
    first: Option<usize>,
    received: Vec<usize>,
}

#[derive(Default)]
pub struct Channels {
    messages: Vec<Message>,
    publishers: Vec<Publisher>,
    subscribers: Vec<Subscriber>,
}

impl Channels {
    pub fn is_idle(&self) -> bool {
        self.publishers.iter().all(|it| it.awaited.is_empty() || it.connection.is_closed())
    }

    /// How many messages have been sent, and which are known to have been written to a key too.
    pub fn writes(&self) -> (usize, impl Iterator<Item = usize>) {
        let is_written =
            |it: &usize| self.messages[*it].writes && self.messages[*it].was_published();
        (self.messages.len(), (0..self.messages.len()).filter(is_written))
    }

    pub fn act(&mut self, is_playing: bool, servers: &mut Servers, run: &mut Run) -> Verdict {
        if is_playing {
            self.reconnect(servers, run);
        }
        for (number, Publisher { connection, awaited }) in self.publishers.iter_mut().enumerate() {
            for reply in connection.take_replies() {
                ensure!(!awaited.is_empty(), Answered, "nobody asked for {reply:?}");
                awaited
                    .pop_front()
                    .flatten()
                    .into_iter()
                    .for_each(|it| self.messages[it].replies.push(reply.clone()));
            }
            let is_due =
                is_playing && awaited.is_empty() && !connection.is_closed() && run.rng.chance(0.05);
            for _ in 0..if is_due { run.rng.pick(&[1, 1, 5]) } else { 0 } {
                let (form, message) = (run.rng.below(FORMS.len()), self.messages.len());
                let copies = if FORMS[form].contains("TXID") { 2 } else { 1 };
                for _ in 0..copies {
                    let replies = connection.send(&FORMS[form].replace('#', &message.to_string()));
                    awaited
                        .extend((1..=replies).map(|reply| (reply == replies).then_some(message)));
                }
                let must_fail = form >= FORMS.len() - 2;
                self.messages.push(Message {
                    publisher: number,
                    must_fail,
                    writes: FORMS[form].to_lowercase().contains("set"),
                    replies: Vec::new(),
                    copies,
                });
            }
        }
        let features = run.cluster.setup.features;
        for Subscriber { connection, first, received } in &mut self.subscribers {
            for reply in connection.take_replies() {
                match &reply {
                    Reply::Array(parts) if let Some(Reply::Bulk(message)) = parts.last() => {
                        coverage::reached("a subscriber receives a message");
                        received.push(integer(message).expect("messages are numbers") as usize);
                    }
                    _ => ensure!(
                        first.replace(self.messages.len()).is_none(),
                        Answered,
                        "a subscriber heard {reply:?}"
                    ),
                }
            }
            ensure!(
                features.faults || features.moves || !connection.is_closed(),
                Answered,
                "a subscriber was closed with no fault"
            );
        }
        Ok(())
    }

    fn reconnect(&mut self, servers: &mut Servers, run: &mut Run) {
        if self.publishers.iter().filter(|it| !it.connection.is_closed()).count() < CLIENTS {
            let new = servers
                .connect(run)
                .map(|connection| Publisher { connection, awaited: VecDeque::new() });
            self.publishers.extend(new);
        }
        if self.subscribers.iter().filter(|it| !it.connection.is_closed()).count() < CLIENTS
            && let Some(connection) = servers.connect(run)
        {
            connection.send(run.rng.pick(&["SUBSCRIBE news", "PSUBSCRIBE n*s"]));
            self.subscribers.push(Subscriber { connection, first: None, received: Vec::new() });
        }
    }

    pub fn audit(&self) -> Verdict {
        for Subscriber { connection, first, received } in &self.subscribers {
            let refused = received.iter().find(|&&it| self.messages[it].was_refused());
            ensure!(refused.is_none(), NoEffect, "message {refused:?} was refused, and delivered");
            for (place, &message) in received.iter().enumerate() {
                let earlier = self.messages[message].predecessor();
                ensure!(
                    earlier.is_none_or(|it| !received[place..].contains(&it)),
                    PipelineOrder,
                    "message {message} came before {earlier:?}, whose write its block had read"
                );
            }
            for number in 0..self.publishers.len() {
                let is_own = |message: &usize| self.messages[*message].publisher == number;
                let own = Vec::from_iter(received.iter().copied().filter(is_own));
                ensure!(
                    own.is_sorted_by(|a, b| a < b),
                    PipelineOrder,
                    "one publisher's messages came as {own:?}"
                );
                // An open bug: journal/bugs/connections/publisher-never-heard.md.
                let died_unheard = own.is_empty() && self.publishers[number].connection.is_closed();
                let is_whole = !connection.is_closed() && !died_unheard;
                let end =
                    if is_whole { self.messages.len() } else { own.last().copied().unwrap_or(0) };
                let mut owed = (first.unwrap_or(end)..end).filter(is_own);
                let missed = owed.find(|it| {
                    self.messages[*it].was_published() && own.binary_search(it).is_err()
                });
                ensure!(
                    missed.is_none(),
                    Durable,
                    "a subscriber missed message {missed:?}, and was not closed"
                );
            }
        }
        Ok(())
    }
}
