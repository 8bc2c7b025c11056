//! The shard map's record of each node's runs, as a register that may be out of reach, and the tickets
//! that take its place in a small cluster.

use super::world::World;

/// What a disk knows of its node's runs.
#[derive(Clone, Default)]
pub struct Runs {
    ids: Vec<u64>,
    /// The run that stopped cleanly, and the evidence under which it ran.
    seal: Option<(u64, u64)>,
    /// The ticket that the last run got, and the evidence that it gave up for that.
    ticket: Option<(u64, u64)>,
}

impl Runs {
    pub fn sealed(&self, evidence: u64) -> Runs {
        Runs {
            ids: self.ids.clone(),
            seal: self.ids.last().map(|&run| (run, evidence)),
            ticket: None,
        }
    }

    /// The seal that a process found is gone from its disk.
    pub fn unsealed(&self) -> Runs {
        Runs { ids: self.ids.clone(), seal: None, ticket: None }
    }

    pub fn begin(&mut self, run: u64) {
        self.ids.push(run);
    }
}

impl World {
    /// Gets a ticket from some peer, and returns what a disk that is sealed with it says.
    pub fn issue_ticket(&mut self, evidence: u64) -> Runs {
        let ticket = self.rng.u64(..);
        self.tickets.push(ticket);
        Runs { ticket: Some((ticket, evidence)), ..Runs::default() }
    }

    /// Honours the ticket that this process found, unless that has been used.
    pub fn redeem_ticket(&mut self, index: usize) {
        let process = &mut self.processes[index];
        if let Some((ticket, evidence)) = process.runs.ticket.take()
            && self.tickets.contains(&ticket)
        {
            self.tickets.retain(|&other| other != ticket);
            process.group.honour_ticket(evidence);
        }
    }

    /// Swaps in the run of this process, unless its disk does not name the one before.
    pub fn record_run(&mut self, index: usize) {
        let process = &mut self.processes[index];
        let (Some(recorded), Some(&run)) = (&mut self.recorded_runs, process.runs.ids.last())
        else {
            return;
        };
        let before = recorded[process.node];
        if before == Some(run) || before.is_some_and(|it| !process.runs.ids.contains(&it)) {
            return;
        }
        recorded[process.node] = Some(run);
        if self.is_traced {
            println!("== {} p{index}'s run is recorded", self.steps);
        }
        process.group.note_run_recorded();
        if let Some((_, evidence)) = process.runs.seal.filter(|it| Some(it.0) == before) {
            process.group.honour_seal(evidence);
        }
    }
}
