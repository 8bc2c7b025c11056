//! How `status` gets its facts: the node that was asked asks every other.
//!
//! So an answer rests only on what nodes said after the question arrived, it needs no planner, and
//! it costs nothing while nobody asks.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Instant, NodeId,
    placement::{AdminAnswer, AdminRequest, Message, Report, ShardMap},
    request::Ticket,
};

use crate::{
    outbox::Outbox,
    status::{self, Roll},
};

/// Further requests are refused.
const MAX_WAITING: usize = 1024;
/// Requests that come faster share a call, which also bounds the number of calls under way.
const CALL_SPACING: Duration = Duration::from_millis(100);
/// How often a silent node is asked, in case a message was lost.
const ASKS: u32 = 3;
/// A cluster of this size or more gets twice the time, since connections have to be opened.
const LARGE_CLUSTER: u32 = 1000;

pub(crate) struct StatusRequests {
    timeout: Duration,
    waiting: Vec<Asker>,
    calls: BTreeMap<u64, Call>,
    last_call: u64,
    next_call_at: Instant,
}

enum Asker {
    Admin(Ticket, AdminRequest),
    /// A node that has sent a [`Message::RedundancyQuery`].
    Peer(NodeId),
}

struct Call {
    askers: Vec<Asker>,
    map: Arc<ShardMap>,
    reports: Roll,
    silent: usize,
    asks: u32,
    ask_at: Instant,
}

impl Call {
    fn answer(&self, out: &mut Outbox) {
        let overview = status::judge(&self.map, &self.reports);
        let cluster = self.map.cluster;
        let redundancy = status::redundancy(&self.map, &self.reports, &overview.status);
        for asker in &self.askers {
            match asker {
                Asker::Admin(ticket, request) => {
                    out.answer(*ticket, status::answer(request, &overview));
                }
                Asker::Peer(node) => {
                    out.send(*node, Message::RedundancyResponse { cluster, redundancy });
                }
            }
        }
    }
}

impl StatusRequests {
    /// Calls are numbered on from `last_call`, which is random so that no earlier process's match.
    pub fn new(timeout: Duration, last_call: u64, now: Instant) -> StatusRequests {
        StatusRequests {
            timeout,
            waiting: Vec::new(),
            calls: BTreeMap::new(),
            last_call,
            next_call_at: now,
        }
    }

    pub fn request(&mut self, ticket: Ticket, request: AdminRequest, out: &mut Outbox) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push(Asker::Admin(ticket, request));
        } else {
            out.answer(ticket, AdminAnswer::Refused("too many status requests; try again".into()));
        }
    }

    /// A query that finds no room is dropped, and is asked again.
    pub fn request_redundancy(&mut self, from: NodeId) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push(Asker::Peer(from));
        }
    }

    pub fn present(&mut self, number: u64, report: Report, vitals: Bytes, now: Instant) {
        if let Some(call) = self.calls.get_mut(&number)
            && report.cluster == call.map.cluster
            && let Some(slot @ None) = call.reports.get_mut(&report.profile.id)
        {
            *slot = Some((report, vitals));
            call.silent -= 1;
            if call.silent == 0 {
                (call.asks, call.ask_at) = (ASKS, now);
            }
        }
    }

    pub fn tick(&mut self, map: &Arc<ShardMap>, now: Instant, out: &mut Outbox) {
        if !self.waiting.is_empty() && now >= self.next_call_at {
            self.next_call_at = now + CALL_SPACING;
            self.last_call = self.last_call.wrapping_add(1);
            let members = map.members.iter().filter(|(_, member)| !member.role.is_gone());
            let reports: BTreeMap<_, _> = members.map(|(&node, _)| (node, None)).collect();
            let (askers, silent) = (mem::take(&mut self.waiting), reports.len());
            let call = Call { askers, map: map.clone(), reports, silent, asks: 0, ask_at: now };
            self.calls.insert(self.last_call, call);
        }
        self.calls.retain(|&number, call| {
            if now < call.ask_at {
                return true;
            }
            if call.asks == ASKS {
                call.answer(out);
                return false;
            }
            let size = (call.reports.len() as u32).min(LARGE_CLUSTER);
            call.asks += 1;
            call.ask_at = now + (self.timeout + self.timeout * size / LARGE_CLUSTER) / ASKS;
            for (&node, _) in call.reports.iter().filter(|(_, report)| report.is_none()) {
                out.send(node, Message::StatusRequest { call: number });
            }
            true
        });
    }

    pub fn deadline(&self) -> Option<Instant> {
        let next_call = (!self.waiting.is_empty()).then_some(self.next_call_at);
        self.calls.values().map(|call| call.ask_at).chain(next_call).min()
    }
}
