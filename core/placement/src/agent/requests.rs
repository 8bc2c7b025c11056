//! Routes each request of an operator to the part that answers it.

use tallyport_model::{
    Instant,
    placement::{AdminAnswer, AdminRequest, Message},
    request::Ticket,
};

use super::Agent;
use crate::{heartbeater::AWAITING_PLANNER, layout::Shape, status};

impl Agent {
    /// Takes a node's word that it runs, but serves nothing, since others have lost writes that it has.
    pub fn note_holding_back(&mut self, node: tallyport_model::NodeId, now: Instant) {
        self.recoveries.holding_back.insert(node, now);
    }

    /// Takes an operator's request. Its ticket gets exactly one [answer](crate::Effect::Answer).
    pub fn admin(&mut self, ticket: Ticket, request: AdminRequest, now: Instant) {
        if let Some(reason) = self.reason_to_wait() {
            let answer = match request {
                AdminRequest::Status | AdminRequest::Overview | AdminRequest::CanStop(_) => {
                    status::answer(&request, &status::only_verdict(reason))
                }
                _ => AdminAnswer::Refused(reason.into()),
            };
            return self.out.answer(ticket, answer);
        }
        match request {
            AdminRequest::Init { nodes, shards, replicas } => {
                self.start_init(ticket, Shape { nodes, shards, replicas }, now)
            }
            AdminRequest::Configure(setting) => {
                let answer = match self.local_map_store.published() {
                    Some(map) => self.setting_changes.serve(
                        setting,
                        map,
                        &self.heartbeater,
                        now,
                        &mut self.out,
                    ),
                    None => AdminAnswer::Refused(status::unformed().status.verdict),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::Status
            | AdminRequest::Overview
            | AdminRequest::Readiness
            | AdminRequest::CanStop(_)
                if self.local_map_store.published().is_some() =>
            {
                self.status_requests.request(ticket, request, &mut self.out);
            }
            AdminRequest::Status
            | AdminRequest::Overview
            | AdminRequest::Readiness
            | AdminRequest::CanStop(_) => {
                self.out.answer(ticket, status::answer(&request, &status::unformed()));
            }
            AdminRequest::Decommission { node } => {
                let answer = match self.local_map_store.published() {
                    Some(map) => {
                        self.decommissions.serve(&node, map, &self.heartbeater, now, &mut self.out)
                    }
                    None => AdminAnswer::Refused(status::unformed().status.verdict),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::Split(at) => {
                let answer = match self.local_map_store.published() {
                    Some(map) => crate::split::serve(at, map, &self.heartbeater, &mut self.out),
                    None => AdminAnswer::Refused(status::unformed().status.verdict),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::Recover(_) | AdminRequest::TrustDisk { .. }
                if let Some(map) = self.local_map_store.published()
                    && let Some(refusal) = self.recoveries.obstacle(map, now) =>
            {
                self.out.answer(ticket, refusal);
            }
            AdminRequest::Recover(request) => {
                let answer = match self.local_map_store.published() {
                    Some(map) => self.recoveries.serve(&request, map, now, &mut self.out),
                    None => AdminAnswer::Refused(
                        "this node is in no cluster; give --host one of the nodes that survived"
                            .into(),
                    ),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::Finalize(to) => {
                let answer = match self.local_map_store.published() {
                    Some(map) => crate::upgrade::serve(to, map, &self.heartbeater, &mut self.out),
                    None => AdminAnswer::Refused(status::unformed().status.verdict),
                };
                self.out.answer(ticket, answer);
            }
            AdminRequest::TrustDisk { user } => {
                let map = self.local_map_store.record().map.as_deref();
                let answer = self.recoveries.trust.serve(user, map, &self.heartbeater, now);
                self.out.answer(ticket, answer);
            }
            AdminRequest::UnderUsers { request, .. }
                if self.local_map_store.record().map.is_none()
                    || self.recoveries.has_begun(&request, now) =>
            {
                self.admin(ticket, *request, now);
            }
            AdminRequest::UnderUsers { edition, needs_majority, request } => {
                self.users_checks.hold(ticket, *request, edition, needs_majority, now);
            }
            AdminRequest::ConfirmUsers(limit) => match &self.local_map_store.record().map {
                Some(map) => {
                    self.user_confirmations.request(ticket, map.users.edition, now + limit, now)
                }
                None => self.out.answer(ticket, AdminAnswer::Waiting(AWAITING_PLANNER.into())),
            },
            AdminRequest::ProposeUsers(users) => {
                if let Some(map) = self.local_map_store.published() {
                    let proposal = Message::ProposeUsers { cluster: map.cluster, users };
                    self.heartbeater.send_to_planner(map, proposal, &mut self.out);
                }
                self.out.answer(ticket, AdminAnswer::Waiting(AWAITING_PLANNER.into()));
            }
        }
        self.tick(now);
    }
}
