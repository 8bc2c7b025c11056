//! A session as a subscriber, and as the publisher of a run of messages.

use tallyport_model::pubsub::Topic;

use super::Session;
use crate::{
    client::Client,
    commands::{pubsub, table::TABLE},
    error::{Error, Result},
    limits::{BUFFER_BYTES, LARGE_COMMAND_BYTES},
    plan::publications::published_in,
    resp::{Arguments, Frame},
};

impl Session {
    /// The channels and patterns to which it has subscribed.
    pub fn subscriptions(&self) -> impl Iterator<Item = &Topic> {
        self.client.subscriptions.iter()
    }

    /// Adds a published message to its output, and says whether it still has the subscription for that.
    pub fn deliver(&mut self, subscription: &Topic, channel: &[u8], message: &[u8]) -> bool {
        self.client.deliver(subscription, channel, message)
    }

    /// How much output waits behind a page of history.
    pub fn stream_backlog(&self) -> usize {
        self.client.replies.stream_backlog()
    }

    /// Lets the `PUBLISH`es that follow the current one share its request.
    pub(super) fn gather_publications(&mut self) {
        while self.run_bytes < BUFFER_BYTES
            && !self.client.modes.are_in_use()
            && let Some(Frame::Command(words)) = self.parser.peek()
            && words.size().bytes < LARGE_COMMAND_BYTES.get()
            && let Some(namespace) = TABLE.resolve(words).ok().and_then(|it| published_in(it.name))
            && pubsub::publish_alone(&mut self.client, namespace, words.skip(1)).is_ok()
        {
            self.run_bytes += words.size().bytes;
            self.command_count += 1;
            self.parser.consume();
        }
    }
}

/// Answers a command of a RESP2 subscriber, unless it runs as it would for any client.
pub(super) fn answer_listener(
    client: &mut Client,
    name: &str,
    arguments: Arguments,
) -> Option<Result> {
    match name {
        "quit" | "reset" => None,
        _ if name.ends_with("subscribe") => None,
        "ping" if arguments.len() > 1 => Some(Err(Error::arity(name))),
        "ping" => {
            client.replies.array(2);
            client.replies.entry("pong", arguments.get(0).unwrap_or_default());
            Some(Ok(()))
        }
        _ => {
            let allowed = "(P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET";
            Some(Err(format!(
                "ERR Can't execute '{name}': only {allowed} are allowed in this context"
            )
            .into()))
        }
    }
}
