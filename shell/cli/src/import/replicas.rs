//! Whether any replica of Redis, or any replica of those, has been promoted since the import began.
//!
//! A master that has been failed over goes on calling itself one. But a promotion ends the replica's
//! link to it, and each Redis counts the links that it has accepted, so none can end unseen. The import
//! succeeds only if every link that is listed acknowledges something new, and every link that has ended
//! belonged to a process that has made another since. That is counted for each server by itself, so
//! that a link which ended elsewhere explains nothing.

use std::{
    collections::BTreeSet,
    iter::repeat,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyport_client::redis::{Connection, ConnectionInfo};

use super::{
    AGAIN,
    contents::command,
    source::{Source, dial_within, with_address},
    standing::{Link, Report},
};

/// By default a master pings its replicas every 10 seconds, and drops one that is silent for 60.
const ACK_TIMEOUT: Duration = Duration::from_secs(65);
const ACK_INTERVAL: Duration = Duration::from_millis(50);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);
const ASK_INTERVAL: Duration = Duration::from_millis(500);

/// Asks the replicas on a thread of its own, until it is dropped.
pub struct Replicas<'a> {
    source: &'a Source,
    tree: Arc<Mutex<Tree>>,
}

struct Tree {
    /// The masters, and then each replica that has answered at the address under which it is listed.
    servers: Vec<Server>,
    masters: usize,
    /// The addresses that have been dialled, each with the count of links that its master had accepted.
    dialled: BTreeSet<(String, u64)>,
}

/// One run of one Redis.
struct Server {
    address: String,
    info: ConnectionInfo,
    /// `None` if it did not answer the last question.
    connection: Option<Connection>,
    report: Report,
    ended_before_import: i64,
    has_lost_count: bool,
    /// The latest link that it has been seen to have to a master, and that master's number once it is known.
    own_link: Option<(String, Option<usize>)>,
    /// How many of its replicas' links have been seen to give way to others.
    renewed_links: i64,
}

impl<'a> Replicas<'a> {
    pub fn watch(source: &'a Source) -> Replicas<'a> {
        let masters = source.masters.iter();
        let servers = masters.map(|it| {
            Server::new(it.info.addr().to_string(), it.info.clone(), it.standing.first.clone())
        });
        let (servers, masters) = (servers.collect(), source.masters.len());
        let mut tree = Tree { servers, masters, dialled: BTreeSet::new() };
        tree.ask_all();
        tree.ask_again();
        let tree = Arc::new(Mutex::new(tree));
        let weak = Arc::downgrade(&tree);
        thread::spawn(move || {
            while let Some(tree) = weak.upgrade() {
                lock(&tree).ask_again();
                sleep(ASK_INTERVAL);
            }
        });
        Replicas { source, tree }
    }

    /// Fails unless no replica had been promoted when this was called. Returns the addresses of the
    /// replicas that cannot be asked, and so may have replicas of which nothing is known.
    pub fn confirm(&self, mut on_wait: impl FnMut(&str)) -> Result<Vec<String>> {
        let mut tree = lock(&self.tree);
        tree.dialled.clear();
        tree.ask_again();
        // These links were given up before the marks are taken, so they can never acknowledge one.
        let renewed = Vec::from_iter(tree.servers.iter().map(|it| it.renewed_links));
        let masters = || self.source.masters.iter();
        let mut connections: Vec<_> = masters().map(|it| it.connect()).collect::<Result<_>>()?;
        let mut offsets = || -> Result<Vec<u64>> {
            masters().zip(&mut connections).map(|(master, it)| master.check(it)?.offset()).collect()
        };
        let (marks, deadline) = (offsets()?, Instant::now() + ACK_TIMEOUT);
        loop {
            tree.ask_again();
            offsets()?;
            let Some(address) = tree.awaited(&marks) else { break };
            ensure!(
                Instant::now() < deadline,
                "Redis may have failed over, since {address} is silent or behind; {AGAIN}"
            );
            on_wait(&address);
            sleep(ACK_INTERVAL);
        }
        ensure!(
            tree.servers
                .iter()
                .zip(renewed.into_iter().chain(repeat(0)))
                .all(|(it, renewed)| it.ended_links() <= renewed),
            "Redis may have failed over, since a replica has left its master, and has not been seen to return; {AGAIN}"
        );
        Ok(tree.unasked())
    }
}

fn lock(tree: &Mutex<Tree>) -> MutexGuard<'_, Tree> {
    tree.lock().expect("no holder panics")
}

impl Tree {
    fn replicas(&self) -> impl Iterator<Item = &Server> {
        self.servers[self.masters..].iter()
    }

    /// The number of the master whose stream of writes this Redis has.
    fn master_of(&self, report: &Report) -> Option<usize> {
        self.servers[..self.masters].iter().position(|it| it.report.stream() == report.stream())
    }

    /// The same, but only if the server has answered the last question.
    fn present_master_of(&self, server: &Server) -> Option<usize> {
        server.connection.as_ref().and(self.master_of(&server.report))
    }

    /// Asks every server, and adds the replicas that they list.
    fn ask_all(&mut self) {
        let mut number = 0;
        while number < self.servers.len() {
            if let Ok(own_link) = self.servers[number].ask()
                && self.master_of(&self.servers[number].report).is_some()
            {
                own_link.into_iter().for_each(|it| self.note_own_link(number, it));
                self.add_replicas_of(number);
            }
            number += 1;
        }
    }

    /// A link's master is the server that lists its replica between two sights of that link.
    fn note_own_link(&mut self, replica: usize, name: String) {
        let master = match self.servers[replica].own_link.take() {
            Some((earlier, master)) if earlier == name => {
                master.or_else(|| self.lister_of(replica))
            }
            Some((_, Some(master))) => {
                self.servers[master].renewed_links += 1;
                None
            }
            _ => None,
        };
        self.servers[replica].own_link = Some((name, master));
    }

    /// The one server that has answered, and lists this replica's address.
    fn lister_of(&self, replica: usize) -> Option<usize> {
        let lists = |server: &Server| {
            let mut links = server.report.links().into_iter();
            server.connection.is_some()
                && links.any(|it| it.address() == self.servers[replica].address)
        };
        let mut listers = (0..self.servers.len()).filter(|&it| lists(&self.servers[it]));
        listers.next().filter(|_| listers.next().is_none())
    }

    /// A replica that is found late cannot say when its own links ended, so they all count.
    fn ask_again(&mut self) {
        let known = self.servers.len();
        self.ask_all();
        for server in &mut self.servers[known..] {
            server.ended_before_import = server.ended_before_import.min(0);
        }
    }

    fn add_replicas_of(&mut self, number: usize) {
        let Server { info, report, .. } = &self.servers[number];
        let (parent, accepted) = (info.clone(), report.accepted_links());
        for link in report.links() {
            let info = with_address(&parent, &link.host, link.port);
            // Behind a NAT or a tunnel, any other Redis may answer at that address.
            if self.dialled.insert((link.address(), accepted))
                && let Ok((mut connection, _)) = dial_within(&info, ASK_TIMEOUT, ASK_TIMEOUT)
                && let Ok(report) = Report::ask(&mut connection)
                && self.servers.iter().all(|it| it.report.run() != report.run())
            {
                match self.master_of(&report) {
                    Some(_) => self.servers.push(Server::new(link.address(), info, report)),
                    // It may still be loading its first copy.
                    None => _ = self.dialled.remove(&(link.address(), accepted)),
                }
            }
        }
    }

    /// Each link that is listed, with the number of the master whose writes it carries.
    fn links(&self) -> impl Iterator<Item = (usize, Link)> {
        let present = self.servers.iter().filter_map(|it| Some((self.present_master_of(it)?, it)));
        present.flat_map(|(master, it)| it.report.links().into_iter().map(move |it| (master, it)))
    }

    /// A master that has not answered, or a replica that has acknowledged nothing after its master's mark.
    fn awaited(&self, marks: &[u64]) -> Option<String> {
        let silent = self.servers[..self.masters].iter().find(|it| it.connection.is_none());
        let behind = self.links().find(|(master, link)| link.offset <= marks[*master]);
        silent.map(|it| it.address.clone()).or(behind.map(|(_, link)| link.address()))
    }

    fn unasked(&self) -> Vec<String> {
        // In a Redis Cluster, a replica has no replicas.
        if self.servers[0].report.is_clustered() {
            return Vec::new();
        }
        let present = self.replicas().filter(|it| self.present_master_of(it).is_some());
        let mut asked: BTreeSet<_> = present.map(|it| it.address.clone()).collect();
        // Replicas may share an address, and only one of them answers there.
        self.links().map(|(_, link)| link.address()).filter(|it| !asked.remove(it)).collect()
    }
}

impl Server {
    fn new(address: String, info: ConnectionInfo, report: Report) -> Server {
        let ended_before_import = report.ended_links();
        Server {
            address,
            info,
            connection: None,
            report,
            ended_before_import,
            has_lost_count: false,
            own_link: None,
            renewed_links: 0,
        }
    }

    /// How many of its replicas' links have ended during the import. If it is silent, all may have.
    fn ended_links(&self) -> i64 {
        let unseen = if self.connection.is_none() { self.report.links().len() } else { 0 };
        (self.report.ended_links() - self.ended_before_import).max(0) + unseen as i64
    }

    /// Takes a new report, and returns a name for the server's own link if it shows one. A server whose
    /// counts have begun again counts as silent from then on.
    fn ask(&mut self) -> Result<Option<String>> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => dial_within(&self.info, ASK_TIMEOUT, ASK_TIMEOUT)?.0,
        };
        let report = Report::ask(&mut connection)?;
        self.has_lost_count |= !report.continues(&self.report);
        ensure!(!self.has_lost_count, "it has restarted, or reset its statistics");
        let clients = command(("CLIENT", "LIST", "TYPE", "master")).query(&mut connection);
        let line: String = match clients {
            Err(refusal) if refusal.code().is_some() => String::new(),
            other => other?,
        };
        (self.report, self.connection) = (report, Some(connection));
        // A link that goes on without a full copy keeps its ID, but has a new port.
        let is_name = |it: &&str| it.starts_with("id=") || it.starts_with("laddr=");
        Ok(Some(line.split(' ').filter(is_name).collect::<String>()).filter(|it| !it.is_empty()))
    }
}
