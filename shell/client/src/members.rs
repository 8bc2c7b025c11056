//! Following a cluster's members, for a program that may outlive the nodes that it was told of.
//!
//! A thread asks every node that it knows which nodes hold a few fixed keys. A shard's replicas are
//! in different zones, and a node is emptied before it leaves. So while those keys can be served,
//! some known node is running, however large the cluster is. Any user may ask those questions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, OnceLock, Weak},
    thread,
    time::Duration,
};

use redis::{Cmd, InfoDict};

use crate::{Client, Credentials, Error, credentials::SharedCredentials};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A node that is frozen delays each round by this much.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// Their slots are about a third of the way round from each other.
const KEYS: [&str; 3] = ["b", "c", "a"];

/// The nodes through which one cluster can be reached. Its clones share one list, which is kept up to
/// date until the last clone and the last of their clients have been dropped.
#[derive(Clone)]
pub struct Members(Arc<Shared>);

struct Shared {
    seeds: Vec<String>,
    credentials: SharedCredentials,
    cluster: OnceLock<String>,
    /// The nodes that have answered as members, those that answered last time first.
    found: Mutex<Vec<String>>,
}

/// An address that was given, or that a member has named.
struct Contact {
    client: Client,
    /// From here, an address that a node advertises may lead nowhere, or to another cluster.
    is_member: bool,
    has_answered: bool,
}

impl Members {
    /// `seeds` are the client addresses of some of the nodes, or of a load balancer: at least one.
    /// The cluster is that of the first to answer.
    pub fn follow(seeds: Vec<String>, credentials: Credentials) -> Members {
        assert!(!seeds.is_empty(), "a client needs a host");
        let (cluster, found) = Default::default();
        let shared = Arc::new(Shared { seeds, credentials: credentials.into(), cluster, found });
        let mut contacts = BTreeMap::new();
        shared.refresh(&mut contacts);
        let weak = Arc::downgrade(&shared);
        thread::spawn(move || keep_refreshing(&weak, contacts));
        Members(shared)
    }

    /// A client that fails over to any member, and never talks to another cluster.
    pub fn client(&self) -> Client {
        Client::new(&self.0.seeds).sharing(&self.0.credentials).following(self.clone())
    }

    /// As [`Members::client`], but it begins with this node, which need not be among the [addresses](Members::addresses).
    pub fn client_at(&self, address: &str) -> Client {
        Client::new([address]).sharing(&self.0.credentials).following(self.clone())
    }

    /// Replaces the credentials of all its clients. Connections that are open stay open.
    pub fn renew(&self, credentials: Credentials) {
        self.0.credentials.set(credentials);
    }

    /// The cluster's ID, once a member has answered.
    pub fn cluster(&self) -> Option<&str> {
        self.0.cluster.get().map(String::as_str)
    }

    /// The seeds, and then the other members that are known.
    pub fn addresses(&self) -> Vec<String> {
        let (seeds, found) = (&self.0.seeds, self.0.found.lock().expect("no holder panics"));
        seeds.iter().chain(found.iter().filter(|it| !seeds.contains(it))).cloned().collect()
    }
}

fn keep_refreshing(shared: &Weak<Shared>, mut contacts: BTreeMap<String, Contact>) {
    while let Some(has_new) = shared.upgrade().map(|shared| shared.refresh(&mut contacts)) {
        if !has_new {
            thread::sleep(REFRESH_INTERVAL);
        }
    }
}

impl Shared {
    /// Asks all of the contacts at once. Returns whether they have named any new ones.
    fn refresh(&self, contacts: &mut BTreeMap<String, Contact>) -> bool {
        self.add(contacts, &self.seeds);
        let answers: BTreeMap<_, _> = thread::scope(|scope| {
            let asked = contacts.iter_mut().map(|(address, Contact { client, .. })| {
                (address.clone(), scope.spawn(|| ask(client).ok()))
            });
            let asked: Vec<_> = asked.collect();
            let answers = asked.into_iter().map(|(address, it)| Some((address, it.join().ok()??)));
            answers.flatten().collect()
        });
        if let Some((cluster, _)) = self.seeds.iter().find_map(|seed| answers.get(seed)) {
            self.cluster.get_or_init(|| cluster.clone());
        }

        let mut named = BTreeSet::new();
        for (address, contact) in contacts.iter_mut() {
            contact.has_answered = answers.contains_key(address);
            if let Some((cluster, holders)) = answers.get(address) {
                contact.is_member = Some(cluster) == self.cluster.get();
                named.extend(holders.iter().filter(|_| contact.is_member));
            }
        }
        // While nobody answers, any of the last members may come back.
        if !named.is_empty() {
            contacts.retain(|address, _| named.contains(address) || self.seeds.contains(address));
        }
        let mut members: Vec<_> = contacts.iter().filter(|(_, it)| it.is_member).collect();
        members.sort_by_key(|(_, it)| !it.has_answered);
        *self.found.lock().expect("no holder panics") =
            members.into_iter().map(|(address, _)| address.clone()).collect();
        self.add(contacts, named)
    }

    fn add<'a>(
        &self,
        contacts: &mut BTreeMap<String, Contact>,
        addresses: impl IntoIterator<Item = &'a String>,
    ) -> bool {
        let before = contacts.len();
        for address in addresses {
            contacts.entry(address.clone()).or_insert_with(|| {
                let client = Client::new([address]).sharing(&self.credentials);
                let client = client.with_reply_timeout(REPLY_TIMEOUT).with_timeout(Duration::ZERO);
                Contact { client, is_member: false, has_answered: false }
            });
        }
        contacts.len() > before
    }
}

/// A node's cluster, and the nodes that hold the keys.
fn ask(client: &mut Client) -> Result<(String, Vec<String>), Error> {
    let cluster = cluster_in(&client.call(&cluster_query())?);
    let cluster = cluster.ok_or_else(|| Error::Refused("it is in no cluster".into()))?;
    let mut holders = Vec::new();
    for key in KEYS {
        holders.extend(client.locate(key)?.replicas);
    }
    Ok((cluster, holders))
}

pub(crate) fn cluster_query() -> Cmd {
    redis::cmd("INFO").arg("server").take()
}

/// Reads the answer to a [`cluster_query`].
pub(crate) fn cluster_in(info: &InfoDict) -> Option<String> {
    info.get("cluster_id")
}
