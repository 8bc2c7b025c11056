//! The order among the statements of one connection.
//!
//! Statements without an ID take effect in the order sent. One with an ID is ordered only with those
//! that share its ID or a key, and two with IDs do not share a key if both only add to it. A statement
//! that was refused, answered `UNKNOWN` or sent after `CLIENT UNORDERED ON` is ordered with nothing.

use tallyport_model::{Blob, HashMap, Timestamp, request::Answer};

use super::Replay;
use crate::{
    history::Exchange,
    promise::{Verdict, ensure},
    rng::Time,
    statement::{Command, Reply, Statement},
};

/// Where a statement took effect, or was found to fail.
#[derive(Debug, Clone, Copy)]
struct Effect {
    exchange: usize,
    call: usize,
    sent: Time,
    answered: Time,
    /// Its timestamp, and whether it is a snapshot, which comes after a commit at the same one.
    place: Option<(Timestamp, bool)>,
}

/// The latest statements of one connection that a further one may have to follow.
#[derive(Default)]
struct Predecessors<'a> {
    without_id: Option<Effect>,
    /// For each key or ID: the last to do more than add to it, and those that have added since.
    by_name: HashMap<&'a Blob, (Option<Effect>, Vec<Effect>)>,
}

impl Replay<'_> {
    pub(super) fn check_pipeline_order(&self) -> Verdict {
        let jumbled = self.calls.iter().position(|call| !call.exchanges.is_sorted());
        ensure!(jumbled.is_none(), PipelineOrder, "call {jumbled:?} reorders its statements");
        let mut connections: HashMap<usize, Predecessors> = HashMap::default();
        for (number, exchange) in self.history.exchanges.iter().enumerate() {
            let Some(effect) = self.effect_of(number, exchange) else { continue };
            let predecessors = connections.entry(exchange.connection).or_default();
            for earlier in predecessors.add(&exchange.statement, effect) {
                ensure!(
                    effect.follows(&earlier),
                    PipelineOrder,
                    "{effect:?} was sent after {earlier:?}, and does not follow it"
                );
            }
        }
        Ok(())
    }

    fn effect_of(&self, number: usize, exchange: &Exchange) -> Option<Effect> {
        if exchange.is_unordered {
            return None;
        }
        let reply = exchange.replies.last().filter(|_| exchange.heard.is_some());
        // A client that lost its connection may not see a later write without an earlier one either.
        let call = match reply {
            // That is a refusal of the statement, or of the `WATCH` that dooms it.
            _ if exchange.replies.iter().any(Reply::is_transient) => return None,
            Some(_) => *exchange.calls.last()?,
            None => self.right_replies.get(&number)?.0,
        };
        let sent = self.calls[call].sent;
        let (answered, place) = match self.calls[call].heard.as_ref()? {
            (_, Answer::Unknown) => return None,
            (answered, Answer::Snapshot { at, .. }) => (*answered, Some((*at, true))),
            (answered, _) => (*answered, self.committed.get(&call).map(|(at, _)| (*at, false))),
        };
        Some(Effect { exchange: number, call, sent, answered, place })
    }
}

impl Effect {
    /// Nothing orders two requests that are in flight together.
    fn follows(&self, earlier: &Effect) -> bool {
        if self.call == earlier.call {
            return true;
        }
        let is_later = self.place.zip(earlier.place).is_none_or(|(own, other)| own >= other);
        self.sent >= earlier.answered && is_later
    }
}

impl<'a> Predecessors<'a> {
    /// Notes a statement, and returns those that it must follow.
    fn add(&mut self, statement: &'a Statement, effect: Effect) -> Vec<Effect> {
        let mut earlier = Vec::new();
        if statement.id().is_none() {
            earlier.extend(self.without_id.replace(effect));
        }
        let keys = statement.commands().iter().flat_map(Command::declared_keys);
        for name in keys.chain(statement.watched()).chain(statement.id()) {
            let (last, adders) = self.by_name.entry(name).or_default();
            earlier.extend(*last);
            if only_adds(statement, name) {
                adders.push(effect);
            } else {
                earlier.append(adders);
                *last = Some(effect);
            }
        }
        earlier.retain(|other| other.exchange != effect.exchange);
        earlier
    }
}

fn only_adds(statement: &Statement, key: &Blob) -> bool {
    let Statement::Txn { id, clauses } = statement else { return false };
    let mut naming =
        clauses.iter().filter(|clause| clause.declared_keys().any(|other| other == key));
    id != key && naming.all(|clause| ["ADD", "HADD"].contains(&clause.name))
}
