//! Holds an operator's request back while the other members are asked whether they know of later users.
//!
//! A node that was paused or down may still let in an admin who has been deleted. The shards refuse
//! that node's requests, but one that acts on the node itself meets no shard. Nor can it wait for the
//! map's group, which may have no majority until it has been carried out.
//!
//! A change to the users is acknowledged once a majority of the map's group has saved it. So if fewer
//! answer, nobody can say whether the sender is still an admin, and they must show the node's recovery key.

use std::collections::BTreeSet;

use tallyport_model::{
    Instant, NodeId,
    placement::{AdminAnswer, AdminRequest, Message, ShardMap},
    request::Ticket,
};

use crate::{
    limits::users_check::{INTERVAL, QUESTIONS},
    outbox::Outbox,
};

const OUTDATED: &str = "the users have changed since this node let the request in; run it again";
const UNCONFIRMED: &str = "too few nodes answer from sound disks to confirm that you are still an \
    admin; give --key-file the file RECOVERY_KEY from this node's --dir";

#[derive(Default)]
pub(crate) struct UsersChecks {
    /// At most one for each client's connection.
    held: Vec<Held>,
}

struct Held {
    ticket: Ticket,
    request: AdminRequest,
    /// Of the users under which the request was let in.
    edition: u64,
    needs_majority: bool,
    is_outdated: bool,
    answered: BTreeSet<NodeId>,
    /// Those of them that would remember a later edition.
    witnesses: BTreeSet<NodeId>,
    questions: u32,
    next_question: Instant,
}

impl UsersChecks {
    pub fn hold(
        &mut self,
        ticket: Ticket,
        request: AdminRequest,
        edition: u64,
        needs_majority: bool,
        now: Instant,
    ) {
        let (is_outdated, answered, witnesses, questions) = Default::default();
        let next_question = now;
        self.held.push(Held {
            ticket,
            request,
            edition,
            needs_majority,
            is_outdated,
            answered,
            witnesses,
            questions,
            next_question,
        });
    }

    pub fn note_enforced(&mut self, node: NodeId, edition: u64, is_in_doubt: bool) {
        for held in &mut self.held {
            held.is_outdated |= edition > held.edition;
            held.answered.insert(node);
            held.witnesses.extend((!is_in_doubt).then_some(node));
        }
    }

    /// Refuses the requests that are outdated, and returns those that may now be carried out.
    pub fn tick(
        &mut self,
        map: &ShardMap,
        is_harmless: impl Fn(&AdminRequest) -> bool,
        now: Instant,
        out: &mut Outbox,
    ) -> Vec<(Ticket, AdminRequest)> {
        let mut passed = Vec::new();
        self.held.retain_mut(|held| {
            let members = map.members.iter().filter(|(_, member)| !member.role.is_gone());
            let silent = members.map(|(&node, _)| node).filter(|it| !held.answered.contains(it));
            let is_due = now >= held.next_question;
            if held.is_outdated || map.users.edition > held.edition {
                out.answer(held.ticket, AdminAnswer::Refused(OUTDATED.into()));
                return false;
            }
            if silent.clone().next().is_none() || is_due && held.questions == QUESTIONS {
                // mutant: recovery_needs_key
                if held.needs_majority
                    && !map.has_witness_of_users(|node| held.witnesses.contains(&node))
                    && !is_harmless(&held.request)
                {
                    out.answer(held.ticket, AdminAnswer::Refused(UNCONFIRMED.into()));
                } else {
                    passed.push((held.ticket, held.request.clone()));
                }
                return false;
            }
            if is_due {
                (held.questions, held.next_question) = (held.questions + 1, now + INTERVAL);
                silent.for_each(|node| out.send(node, Message::UsersQuery));
            }
            true
        });
        passed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.held.iter().map(|held| held.next_question).min()
    }
}
