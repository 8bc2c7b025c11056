//! Clients that speak Redis to the same [table of connections](tallyport_connections) that a server drives, and may pipeline.
//!
//! Each request that a session makes is a call in the history like any other. What the client sent
//! and read is recorded too, as an [`Exchange`](crate::history::Exchange) for each statement.
//! A table is driven between its worker's turns: when a client or an answer comes, and when it asks to be.

mod client;
mod table;

use std::collections::BTreeMap;

use tallyport_model::request::{Answer, Snapshot, Ticket};
use tallyport_redis::Response;

use self::table::Table;
use crate::{
    cluster::Cluster,
    promise::Verdict,
    rng::{SeededRng, Time},
    statement::Statement,
};

/// Clients share about this many connections. A session widens its batches as they succeed, so a
/// connection must be used for a while to reach wide ones.
const SHARED_CONNECTIONS: usize = 6;

/// The workers that have clients. A table and a client each go by the number of their first exchange.
#[derive(Default)]
pub struct Connections {
    tables: BTreeMap<usize, Table>,
    /// The table that waits for each call, and its ticket for that call.
    awaited: BTreeMap<usize, (usize, Ticket)>,
}

impl Connections {
    /// An exchange that is still to be answered by a node that is still running.
    pub fn unanswered(&self, cluster: &Cluster) -> Option<usize> {
        let live = self.tables.values().filter(|table| table.process(cluster).is_some());
        live.flat_map(|table| table.open.values()).find_map(|client| client.first_unanswered())
    }

    /// When [`Connections::wake`] next has something to do.
    pub fn deadline(&self) -> Time {
        self.tables.values().map(|table| table.due).min().unwrap_or(Time::NEVER)
    }

    /// Drives the tables that are due.
    pub fn wake(&mut self, cluster: &mut Cluster, rng: &mut SeededRng) -> Verdict {
        while let Some((&table, _)) = self.tables.iter().find(|(_, it)| it.due <= cluster.now) {
            self.drive(table, cluster, rng)?;
        }
        Ok(())
    }

    /// Sends the statements together, on a connection that is open already or on a new one.
    pub fn send(
        &mut self,
        statements: Vec<Statement>,
        cluster: &mut Cluster,
        rng: &mut SeededRng,
    ) -> Verdict {
        let Some((table, client)) = self.choose(cluster, rng) else { return Ok(()) };
        let client = self.tables.get_mut(&table).and_then(|table| table.open.get_mut(&client));
        client.expect("it was just chosen").send(statements, cluster, rng);
        self.drive(table, cluster, rng)
    }

    /// Gives an ended call's answer to its session. There is no verdict if no session made the call.
    pub fn resume(
        &mut self,
        call: usize,
        cluster: &mut Cluster,
        rng: &mut SeededRng,
    ) -> Option<Verdict> {
        let (number, ticket) = self.awaited.remove(&call)?;
        let answer = cluster.history.answer_for_session(call);
        let (Some(table), Some(answer)) = (self.tables.get_mut(&number), answer) else {
            return Some(Ok(()));
        };
        if cluster.history.calls[call].is_contended {
            table.clients.note_contention(ticket);
        }
        match &answer {
            // A server lends most answers to reads.
            &Answer::Snapshot { at, ref outputs } if !call.is_multiple_of(4) => {
                table.clients.respond_to_read(ticket, Snapshot { at, outputs: outputs.view() })
            }
            _ => table.clients.respond(ticket, Response::Answer(answer)),
        }
        Some(self.drive(number, cluster, rng))
    }

    /// Picks one of the latest connections, or makes one. Older ones are closed once they are answered.
    fn choose(&mut self, cluster: &Cluster, rng: &mut SeededRng) -> Option<(usize, usize)> {
        self.tables.retain(|_, table| table.process(cluster).is_some());
        let all = self.tables.iter().flat_map(|(&at, it)| it.open.keys().map(move |&it| (it, at)));
        let mut latest = Vec::from_iter(all);
        latest.sort_unstable_by(|a, b| b.cmp(a));
        latest.truncate(if cluster.setup.features.pipelines { SHARED_CONNECTIONS } else { 0 });
        for table in self.tables.values_mut() {
            table.hang_up_idle(|client| latest.iter().all(|it| it.0 != client));
        }
        if let Some(&(client, table)) = latest.get(rng.below(SHARED_CONNECTIONS))
            && rng.chance(0.97)
        {
            return Some((table, client));
        }
        let (machine, number) = (rng.pick(&cluster.in_service()), cluster.history.exchanges.len());
        let process = cluster.machines[machine].process.as_ref()?;
        let worker = rng.below(process.threads.len());
        let known = self.tables.iter().find(|(_, it)| (it.machine, it.worker) == (machine, worker));
        let place = known.map_or(number, |(&place, _)| place);
        let table =
            self.tables.entry(place).or_insert_with(|| Table::new(machine, worker, process, rng));
        table.connect(number, cluster.now, rng);
        Some((place, number))
    }

    fn drive(&mut self, number: usize, cluster: &mut Cluster, rng: &mut SeededRng) -> Verdict {
        let table = self.tables.get_mut(&number).expect("it is open");
        for (call, ticket) in table.drive(cluster, rng)? {
            self.awaited.insert(call, (number, ticket));
        }
        if table.process(cluster).is_none() || table.open.is_empty() {
            self.tables.remove(&number);
        }
        Ok(())
    }
}

impl Cluster {
    /// Describes a worker that would send cluster-mode clients to a node that is not running.
    pub fn stale_client_route(&self) -> Option<String> {
        let running: Vec<_> = self.running().into_iter().map(|it| &self.machines[it]).collect();
        let nodes: Vec<_> = running.iter().map(|machine| machine.node).collect();
        running.iter().find_map(|machine| {
            let process = machine.process.as_ref()?;
            let now = process.clock.read(self.now);
            let topologies = process.threads.iter().filter_map(|it| it.worker.topology(now));
            let absent = topologies.flat_map(|it| it.leaders).find(|it| !nodes.contains(it))?;
            Some(format!("{:?} sends clients to {absent:?}", machine.node))
        })
    }
}
