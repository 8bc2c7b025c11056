//! The check that the calls, the seats, the queue and the totals agree.

use tallyport_model::{Instant, consistency::Consistency, cpu_cost::CpuCost, verify};

use super::Coordinator;
use crate::{coordinator::permits::CallAdmission, waves::Seat};

impl Coordinator {
    /// Checks the coordinator's state. It is too slow for a server.
    pub fn verify(&self) -> Consistency {
        let calls = || self.calls.iter().map(|(_, call)| call);
        CpuCost::EntryVisited.count_many(self.calls.len());
        let (mut bulk, mut joined) = (0, 0);
        for call in calls() {
            let CallAdmission { queued, permits, .. } = &call.admission;
            verify!(queued.is_none() || permits.is_empty(), "a queued call holds permits");
            let is_quiet = call.is_listed_as_quiet && call.quiet_until >= self.next_look;
            let is_timed =
                queued.is_some() || call.is_to_poll || is_quiet || self.next_look == Instant(0);
            verify!(is_timed, "nothing will end a call at its deadline");
            (bulk, joined) = (bulk + call.bulk(), joined + call.copies().len());
        }
        verify!((bulk, joined) == (self.bulk, self.joined), "the calls' totals are wrong");
        let is_listed = |&(due, index): &(Instant, usize)| {
            self.calls.get(index).is_some_and(|it| {
                it.rare.as_ref().is_some_and(|it| it.check_due == Some(due))
                    && it.admission.is_queued()
            })
        };
        verify!(
            self.racers.checks_due.iter().all(is_listed),
            "a call that has left is to be checked"
        );
        let seated = || self.waves.seated_reads();
        verify!(seated().count() == self.waves.seated, "the count of seated reads is wrong");
        let unsent = self.waves.joining.iter().filter(|it| matches!(it, Seat::Read(_))).count();
        let in_flight =
            calls().filter(|it| it.current.is_some()).count() + self.waves.seated - unsent;
        let ids = self.context.ids.len() - self.waves.sent.len() + self.waves.users();
        verify!(ids == in_flight, "{ids} IDs lead to the {in_flight} requests that have one");
        let permits = calls()
            .map(|call| &call.admission)
            .flat_map(|call| call.permits.iter().map(|&gate| (gate, call.cost())));
        let permits = permits.chain(seated().flat_map(|read| read.permits()).map(|it| (it, 1)));
        let queued = calls().filter_map(|call| {
            Some((call.admission.queued?, call.admission.terms.first_waited, call.serial))
        });
        let unopened =
            self.unopened.iter().map(|(_, it)| (it.gate, it.arrival.terms.first_waited, it.serial));
        self.admission.verify(permits, queued.chain(unopened))
    }
}
