//! Turns the cluster's table of users into this node's policy.
//!
//! A cluster begins with an empty table. While the table has no admin, each node supplies an initial
//! one, so there is no moment at which anyone could claim the cluster. On a secure node that is
//! `admin`, whose hash came with the certificates. A secure node stores that admin in the table
//! as soon as it can, and on an open node the first edit does. From then on only the table counts, so
//! new certificates change no password.

use std::{
    io,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::Duration,
};

use tallyport_connections::tickets::NOBODY;
use tallyport_model::{
    placement::AdminRequest,
    request::Ticket,
    users::{Enforced, User, Users},
};
use tallyport_node::Input;
use tallyport_redis::Policy;

use crate::{config::FIRST_ADMIN, mail::Mail, mailbox::Mailbox};

/// How often a node offers its initial admin, until the table has an admin.
const OFFER_INTERVAL: Duration = Duration::from_millis(200);

/// The node's current policy, which an editing thread can wait on.
pub struct PolicyStore {
    /// The hash of the initial admin's password, on a secure node.
    initial_admin_hash: Option<String>,
    require_ids: bool,
    workers: Vec<Arc<Mailbox<Mail>>>,
    /// The policy, and the table that it comes from once the node has a map.
    current: Mutex<(Arc<Policy>, Option<Enforced>)>,
    changed: Condvar,
}

impl PolicyStore {
    pub fn new(
        initial_admin_hash: Option<String>,
        require_ids: bool,
        workers: Vec<Arc<Mailbox<Mail>>>,
    ) -> PolicyStore {
        let mut store = PolicyStore {
            initial_admin_hash,
            require_ids,
            workers,
            current: Mutex::default(),
            changed: Condvar::new(),
        };
        store.current = Mutex::new((store.derive(None, &Policy::default()), None));
        store
    }

    pub fn is_secure(&self) -> bool {
        self.initial_admin_hash.is_some()
    }

    pub fn policy(&self) -> Arc<Policy> {
        self.current.lock().expect("a panic stops the node").0.clone()
    }

    /// Returns the policy, or `None` until the node is part of a cluster.
    pub fn cluster_policy(&self) -> Option<Arc<Policy>> {
        let (policy, stored) = &*self.current.lock().expect("a panic stops the node");
        stored.is_some().then(|| policy.clone())
    }

    pub fn update(&self, enforced: &Enforced) {
        let mut current = self.current.lock().expect("a panic stops the node");
        *current = (self.derive(Some(&enforced.users), &current.0), Some(enforced.clone()));
        // Sent under the lock, so that an edit's answer cannot overtake its effect.
        self.workers.iter().for_each(|worker| worker.send(Mail::PolicyChanged));
        self.changed.notify_all();
    }

    /// On a secure node, starts a thread that has the initial admin stored, if the table has no admin.
    pub fn store_initial_admin(self: &Arc<Self>) -> io::Result<()> {
        let store = Arc::downgrade(self);
        let offer = move || {
            while store.upgrade().is_some_and(|store| store.offer_initial_admin()) {
                thread::sleep(OFFER_INTERVAL);
            }
        };
        match self.is_secure() {
            true => thread::Builder::new().name("first admin".into()).spawn(offer).map(drop),
            false => Ok(()),
        }
    }

    /// Returns whether it must be called again.
    fn offer_initial_admin(&self) -> bool {
        let (policy, stored) = self.current.lock().expect("a panic stops the node").clone();
        let Some(Enforced { users: stored, .. }) = stored else { return true };
        let admin = policy.users.by_name.get(FIRST_ADMIN);
        if admin == stored.by_name.get(FIRST_ADMIN) || admin.is_none() {
            tracing::info!("the cluster has its own admin, so admin.hash is not used");
            return false;
        }
        let next = Users { edition: stored.edition + 1, ..policy.users.clone() };
        self.ask_agent(NOBODY, AdminRequest::ProposeUsers(Arc::new(next)));
        true
    }

    /// Offers the next edition, and returns the policy once it has got that far, or after `limit`.
    pub fn propose(&self, users: &Arc<Users>, limit: Duration) -> Arc<Policy> {
        self.ask_agent(NOBODY, AdminRequest::ProposeUsers(users.clone()));
        let current = self.current.lock().expect("a panic stops the node");
        let is_behind = |current: &mut (Arc<Policy>, _)| current.0.users.edition < users.edition;
        let waited = self.changed.wait_timeout_while(current, limit, is_behind);
        waited.expect("a panic stops the node").0.0.clone()
    }

    /// Whether the cluster is known to have taken another table for that edition.
    pub fn was_turned_down(&self, proposed: &Users) -> bool {
        let (_, stored) = self.current.lock().expect("a panic stops the node").clone();
        stored.is_some_and(|Enforced { users, recent }| {
            users.edition == proposed.edition && *users != *proposed || recent.rule_out(proposed)
        })
    }

    pub fn ask_agent(&self, ticket: Ticket, request: AdminRequest) {
        self.workers[0].send(Mail::Input(Input::Admin(ticket, request)));
    }

    fn derive(&self, stored: Option<&Users>, before: &Policy) -> Arc<Policy> {
        let mut users = stored.cloned().unwrap_or_default();
        if self.is_secure() {
            // Users without a password can only be left from before the cluster was secured.
            users.by_name.retain(|_, user| !user.needs_no_password);
        }
        if !users.has_admin() {
            users.by_name.extend(match &self.initial_admin_hash {
                Some(hash) => {
                    let admin = User { passwords: vec![hash.clone()], ..User::superuser() };
                    [(FIRST_ADMIN.to_owned(), Arc::new(admin))].into()
                }
                None => Policy::default().users.by_name,
            });
        }
        let provisional = self.is_secure() && stored.is_none();
        Arc::new(Policy {
            compiled: before.compiled.renewed(&users),
            users,
            provisional,
            require_ids: self.require_ids,
            scripts: Default::default(),
        })
    }
}
