//! What a block or a script will publish if it commits.
//!
//! A `PUBLISH` answers how many received its message, and that reply is needed before the commit. So the
//! receivers are counted in the read phase.

use std::collections::BTreeMap;

use tallyport_model::{
    pubsub::{
        Namespace::{self, Channel, ShardChannel},
        PubSubOp, Topic, stamped,
    },
    request::Request,
    step::Output,
};

use crate::{
    error::{Limit, Result},
    limits::MAX_KEY_BYTES,
    reply,
};

#[derive(Default)]
pub struct Publications {
    pub messages: Vec<PubSubOp>,
    /// The channels whose receivers are about to be counted.
    pub uncounted: Vec<Topic>,
    pub receivers: BTreeMap<Topic, i64>,
    /// Tells this copy of a transaction from any other with its ID.
    pub stamp: Option<u64>,
}

impl Publications {
    pub fn question(&mut self) -> Request {
        self.uncounted.sort_unstable();
        self.uncounted.dedup();
        Request::PubSub(self.uncounted.iter().cloned().map(PubSubOp::Receivers).collect())
    }

    pub fn tell(&mut self, counts: &[Output]) {
        self.receivers.extend(self.uncounted.drain(..).zip(counts.iter().map(reply::integer)));
    }

    /// The last request of a transaction, with its messages.
    pub fn attach(&mut self, mut request: Request) -> Request {
        match &mut request {
            _ if self.messages.is_empty() => return request,
            Request::Abort { .. } => return request,
            Request::Write { idempotency_key: Some(key), .. } => {
                key.memo = stamped(&key.memo, self.stamp.unwrap_or_default());
            }
            _ => {}
        }
        Request::Publishing(std::mem::take(&mut self.messages), Box::new(request))
    }

    pub fn memory(&self) -> usize {
        self.messages.iter().map(PubSubOp::size).sum()
    }
}

/// If the command of this name publishes, where.
#[inline]
pub fn published_in(name: &str) -> Option<Namespace> {
    match name {
        "publish" => Some(Channel),
        "spublish" => Some(ShardChannel),
        _ => None,
    }
}

pub fn topic(namespace: Namespace, name: &[u8]) -> Result<Topic> {
    if name.len() > MAX_KEY_BYTES {
        Err(Limit::Name.into())
    } else {
        Ok(Topic { namespace, name: name.into() })
    }
}
