//! How `status` gets its facts: the node that was asked asks every other.
//!
//! So an answer rests only on what nodes said after the question arrived, it needs no planner, and
//! it costs nothing while nobody asks.

use std::{cell::LazyCell, collections::BTreeMap, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    HashSet, Instant, NodeId,
    placement::{AdminAnswer, AdminRequest, Message, NodeReport, ShardMap},
    request::Ticket,
};

use crate::{
    limits::status_requests::{
        LARGE_CLUSTER, MAX_SENDS, MAX_WAITING, REPEAT_DELAY, ROUND_INTERVAL,
    },
    outbox::Outbox,
    status::{self, can_stop, readiness::ReadinessCheck, summary::Responses},
};

pub(crate) struct StatusRequests {
    timeout: Duration,
    readiness: ReadinessCheck,
    waiting: Vec<Requester>,
    rounds: BTreeMap<u64, Round>,
    last_round: u64,
    next_round_at: Instant,
}

enum Requester {
    Admin(Ticket, AdminRequest),
    /// A node that has sent a [`Message::RedundancyQuery`].
    Peer(NodeId),
}

struct Round {
    requesters: Vec<Requester>,
    map: Arc<ShardMap>,
    reports: Responses,
    /// Whether every member is asked. A round that serves only a check of readiness may not need that.
    asks_all: bool,
    silent: usize,
    sends: u32,
    send_at: Instant,
    is_repeat: bool,
}

impl Round {
    /// Starts again, once, if every node has answered but some group has no leader. That leader may have
    /// answered just after it handed over, and its successor just before.
    fn repeat_if_leaderless(&mut self, now: Instant) -> bool {
        let replicas = self.reports.values().flatten().flat_map(|(report, _)| &report.replicas);
        let led: HashSet<_> =
            replicas.filter(|it| it.leading.is_some()).map(|it| it.group).collect();
        let repeats = self.asks_all
            && self.silent == 0
            && !self.is_repeat
            && led.len() < self.map.groups.len();
        if repeats {
            self.reports.values_mut().for_each(|report| *report = None);
            (self.silent, self.sends, self.send_at) = (self.reports.len(), 0, now + REPEAT_DELAY);
            self.is_repeat = true;
        }
        repeats
    }

    fn answer(&self, readiness: &mut ReadinessCheck, now: Instant, out: &mut Outbox) {
        let Round { map, reports, .. } = self;
        let overview = LazyCell::new(|| status::overview(map, reports));
        let redundancy = LazyCell::new(|| status::redundancy(map, reports, &overview.status));
        for requester in &self.requesters {
            match requester {
                Requester::Admin(ticket, AdminRequest::Readiness) => {
                    let is_healthy = self.asks_all.then(|| overview.status.healthy);
                    let found = readiness.judge(map, reports, is_healthy, now);
                    out.answer(*ticket, AdminAnswer::Readiness(found));
                }
                Requester::Admin(ticket, AdminRequest::CanStop(chosen)) => {
                    out.answer(*ticket, can_stop::answer(chosen, map, reports));
                }
                Requester::Admin(ticket, request) => {
                    out.answer(*ticket, status::answer(request, &overview));
                }
                Requester::Peer(node) => {
                    let (cluster, redundancy) = (map.cluster, *redundancy);
                    out.send(*node, Message::RedundancyResponse { cluster, redundancy });
                }
            }
        }
    }
}

impl StatusRequests {
    /// Calls are numbered on from `last_round`, which is random so that no earlier process's match.
    pub fn new(
        timeout: Duration,
        readiness: ReadinessCheck,
        last_round: u64,
        now: Instant,
    ) -> StatusRequests {
        StatusRequests {
            timeout,
            readiness,
            waiting: Vec::new(),
            rounds: BTreeMap::new(),
            last_round,
            next_round_at: now,
        }
    }

    pub fn request(&mut self, ticket: Ticket, request: AdminRequest, out: &mut Outbox) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push(Requester::Admin(ticket, request));
        } else {
            out.answer(ticket, AdminAnswer::Refused("too many status requests; try again".into()));
        }
    }

    /// A query that finds no room is dropped, and is asked again.
    pub fn request_redundancy(&mut self, from: NodeId) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push(Requester::Peer(from));
        }
    }

    pub fn record_response(
        &mut self,
        number: u64,
        report: NodeReport,
        console_metrics: Bytes,
        now: Instant,
    ) {
        if let Some(call) = self.rounds.get_mut(&number)
            && report.cluster == call.map.cluster
            && let Some(slot @ None) = call.reports.get_mut(&report.profile.id)
        {
            *slot = Some((report, console_metrics));
            call.silent -= 1;
            if call.silent == 0 {
                (call.sends, call.send_at) = (MAX_SENDS, now);
            }
        }
    }

    pub fn tick(&mut self, map: &Arc<ShardMap>, now: Instant, out: &mut Outbox) {
        if !self.waiting.is_empty() && now >= self.next_round_at {
            self.next_round_at = now + ROUND_INTERVAL;
            self.last_round = self.last_round.wrapping_add(1);
            let members = map.members.iter().filter(|(_, member)| !member.role.is_gone());
            let only_readiness = self
                .waiting
                .iter()
                .all(|requester| matches!(requester, Requester::Admin(_, AdminRequest::Readiness)));
            let few = only_readiness.then(|| self.readiness.nodes_to_ask(map)).flatten();
            let asked = members.filter(|(node, _)| few.as_ref().is_none_or(|it| it.contains(node)));
            let reports: BTreeMap<_, _> = asked.map(|(&node, _)| (node, None)).collect();
            let (requesters, silent) = (mem::take(&mut self.waiting), reports.len());
            let call = Round {
                requesters,
                map: map.clone(),
                reports,
                asks_all: few.is_none(),
                silent,
                sends: 0,
                send_at: now,
                is_repeat: false,
            };
            self.rounds.insert(self.last_round, call);
        }
        self.rounds.retain(|&number, call| {
            if now < call.send_at || call.repeat_if_leaderless(now) {
                return true;
            }
            if call.sends == MAX_SENDS {
                call.answer(&mut self.readiness, now, out);
                return false;
            }
            let size = (call.reports.len() as u32).min(LARGE_CLUSTER);
            call.sends += 1;
            call.send_at = now + (self.timeout + self.timeout * size / LARGE_CLUSTER) / MAX_SENDS;
            for (&node, _) in call.reports.iter().filter(|(_, report)| report.is_none()) {
                out.send(node, Message::StatusRequest { call: number });
            }
            true
        });
    }

    pub fn deadline(&self) -> Option<Instant> {
        let next_round = (!self.waiting.is_empty()).then_some(self.next_round_at);
        self.rounds.values().map(|call| call.send_at).chain(next_round).min()
    }
}
