//! Producers push numbered jobs, and consumers wait to move and pop them. No job may be lost or doubled.

use std::collections::BTreeSet;

use tallyport_model::{
    collections::{List, OrderedKind, list::ListStep},
    coverage, integer,
    request::{Answer, Request},
    step::Output,
};

use super::server::{Connection, Servers};
use crate::{
    promise::{Promise, Verdict, ensure},
    rng::SeededRng,
    run::Run,
    statement::Reply,
    steps::answered,
};

const KEYS: [&str; 2] = ["jobs:{1}", "jobs:{2}"];

#[derive(Clone, Copy)]
enum Errand {
    Push(i64),
    Move,
    Pop,
}

#[derive(Default)]
struct Client {
    connection: Option<Connection>,
    /// What it has sent, and how many replies are to come.
    errand: Option<(Errand, usize)>,
}

#[derive(Default)]
struct Ledger {
    /// The jobs that may have been pushed, and those that are known to have been.
    offered: BTreeSet<i64>,
    pushed: BTreeSet<i64>,
    taken: BTreeSet<i64>,
    /// How many pops may have taken a job without saying which.
    unknown_pops: usize,
}

pub struct Queues {
    clients: Vec<Client>,
    ledger: Ledger,
    jobs: i64,
    push_share: f64,
}

impl Queues {
    pub fn new(rng: &mut SeededRng) -> Queues {
        let clients = (0..rng.pick(&[3, 10])).map(|_| Client::default()).collect();
        Queues { clients, ledger: Ledger::default(), jobs: 0, push_share: rng.pick(&[0.2, 0.4]) }
    }

    pub fn is_idle(&self) -> bool {
        self.clients.iter().all(|client| client.errand.is_none())
    }

    pub fn act(&mut self, is_playing: bool, servers: &mut Servers, run: &mut Run) -> Verdict {
        for Client { connection: slot, errand } in &mut self.clients {
            let Some(connection) = slot else {
                *slot = servers.connect(run);
                continue;
            };
            for reply in connection.take_replies() {
                match errand.take() {
                    Some((sent, 1)) => self.ledger.hear(sent, reply)?,
                    Some((sent, replies)) => *errand = Some((sent, replies - 1)),
                    None => {
                        return Err(Promise::Answered.broken(format!("nobody asked for {reply:?}")));
                    }
                }
            }
            if connection.is_closed() {
                self.ledger.unknown_pops +=
                    usize::from(matches!(errand.take(), Some((Errand::Pop, _))));
                *slot = None;
            } else if is_playing && errand.is_none() && run.rng.chance(0.1) {
                let [key, other] = run.rng.pick(&[KEYS, [KEYS[1], KEYS[0]]]);
                let (job, timeout) = (self.jobs, run.rng.pick(&[0.01, 0.2, 1.0]));
                let (sent, commands) = match (run.rng.chance(self.push_share), run.rng.below(3)) {
                    (true, 0) => (
                        Errand::Push(job),
                        format!("MULTI; TXID job-{job}; LPUSH {key} {job}; EXEC"),
                    ),
                    (true, _) => (Errand::Push(job), format!("RPUSH {key} {job}")),
                    (_, 0) => (Errand::Move, format!("BLMOVE {key} {other} LEFT RIGHT {timeout}")),
                    (_, 1) => (Errand::Pop, format!("BRPOP {key} {other} {timeout}")),
                    _ => (Errand::Pop, format!("BLPOP {key} {timeout}")),
                };
                if let Errand::Push(job) = sent {
                    self.ledger.offered.insert(job);
                    self.jobs += 1;
                }
                *errand = Some((sent, connection.send(&commands)));
            }
        }
        Ok(())
    }

    pub fn audit(mut self, run: &mut Run) -> Verdict {
        let read = KEYS.map(|key| answered(&key.into(), List::op(&ListStep::Slice(0, -1))));
        let mut lists = Vec::new();
        run.eventually(|run| {
            let machine = run.rng.pick(&run.cluster.running());
            match run.call(machine, Request::Read(read.to_vec().into()))? {
                Some(Answer::Snapshot { outputs, .. }) => lists = outputs.to_vec(),
                answer => return Ok(Some(format!("reading the jobs gets {answer:?}"))),
            }
            Ok(None)
        })?;
        for list in &lists {
            if let Output::Fields(jobs) = list {
                jobs.iter().try_for_each(|(job, _)| self.ledger.take(job))?;
            }
        }
        let Ledger { pushed, taken, unknown_pops, .. } = self.ledger;
        let (lost, may_flush) = (&pushed - &taken, run.cluster.setup.features.keyspace);
        ensure!(
            may_flush || lost.len() <= unknown_pops,
            Durable,
            "{unknown_pops} pops cannot have taken the jobs {lost:?}"
        );
        Ok(())
    }
}

impl Ledger {
    fn hear(&mut self, errand: Errand, reply: Reply) -> Verdict {
        match (errand, &reply) {
            _ if reply.error_code() == Some("UNKNOWN") => {
                self.unknown_pops += usize::from(matches!(errand, Errand::Pop));
            }
            // Other clients resend and fence the IDs that they see, so a refusal may not be the end of one.
            (Errand::Push(_), Reply::Error(_)) => {}
            (Errand::Push(job), _) => drop(self.pushed.insert(job)),
            (Errand::Pop, Reply::Array(parts)) if let [_, Reply::Bulk(job)] = &parts[..] => {
                coverage::reached("a blocking pop takes a job");
                self.take(job)?;
            }
            (_, Reply::Nil) => coverage::reached("a blocking pop gives up"),
            (Errand::Move, Reply::Bulk(_)) => {}
            _ => ensure!(reply.is_transient(), Answered, "a blocking pop heard {reply:?}"),
        }
        Ok(())
    }

    fn take(&mut self, job: &[u8]) -> Verdict {
        let job = integer(job).unwrap_or(-1);
        ensure!(self.offered.contains(&job), Serializable, "nobody pushed the job {job}");
        ensure!(self.taken.insert(job), OneOutcome, "the job {job} was doubled");
        Ok(())
    }
}
