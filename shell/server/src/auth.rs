//! Authentication: checking passwords, and changing the cluster's table of users.
//!
//! Sessions enforce the resulting [`Policy`] themselves. Only the slow work is done here. One thread
//! checks passwords and another edits the table, so neither ever delays a trade, and a flood of
//! logins cannot hold up a revocation.

mod edit;
mod passwords;
mod policy;
mod recovery_key;

use std::{
    io,
    net::IpAddr,
    sync::{
        Arc, Mutex,
        mpsc::{self, SyncSender, TrySendError},
    },
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use edit::OVERLOADED;
pub use passwords::{Argon, new_password};
use passwords::{Lookup, PasswordCache};
use policy::PolicyStore;
pub use recovery_key::RecoveryKey;
use tallyport_model::{
    HashMap,
    placement::{AdminAnswer, AdminRequest},
    request::Ticket,
    users::{DEFAULT_USER, Enforced},
};
use tallyport_redis::{
    AuditKind, Password, Policy, Response, Sender, UserEdit, limits::MAX_CREDENTIAL_BYTES,
};

use crate::{
    config::Config, mail::Mail, mailbox::Mailbox, net::http::Reply, observe::audit, system,
};

/// Further logins, or edits, are answered `OVERLOADED`.
const MAX_LOGINS_WAITING: usize = 4096;
const MAX_EDITS_WAITING: usize = 64;
/// A job that has waited this long is refused too, which leaves time to answer within 3 seconds.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long after an edit arrives the other nodes may take to confirm it.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(2700);
const UNCONFIRMED: &str = "UNKNOWN the change is committed, but it may not yet hold on every \
    shard; send the same change again";
/// On a core that a worker wants too, checking passwords gets about a tenth. Edits do not give way:
/// only an admin can ask for one, and it may be a revocation.
const LOGIN_NICENESS: i32 = 10;

/// The callback that receives the result of a login or an edit, on any thread.
pub type OnResponse = Box<dyn FnOnce(Response) + Send>;

/// The kind of user that may see a web page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Privilege {
    User,
    Admin,
}

/// The node's current policy, and the two threads that check passwords and edit users.
pub struct Authenticator {
    store: Arc<PolicyStore>,
    cache: Arc<PasswordCache>,
    /// Each with whether it may use the cache.
    logins: JobQueue<(Password, Vec<String>, bool)>,
    edits: JobQueue<(UserEdit, Sender)>,
    /// The committed edits whose answers wait for the other nodes, at most one for each connection.
    unconfirmed: Arc<Mutex<HashMap<Ticket, (Response, OnResponse)>>>,
}

impl Authenticator {
    /// Starts both threads. They end when the authenticator is dropped.
    pub fn start(config: &Config, workers: Vec<Arc<Mailbox<Mail>>>) -> io::Result<Authenticator> {
        let admin_hash = config.security.as_ref().map(|security| security.admin_hash.clone());
        let store = Arc::new(PolicyStore::new(admin_hash, config.require_ids, workers));
        store.store_initial_admin()?;

        let cache = Arc::<PasswordCache>::default();
        let (for_logins, for_edits) = (cache.clone(), store.clone());
        let check = move |(password, hashes, may_look): (Password, Vec<String>, bool),
                          since: Instant| {
            // When many logins with one password are queued, only the first is hashed.
            match may_look.then(|| for_logins.lookup(&password, &hashes)).flatten() {
                None if since.elapsed() > QUEUE_TIMEOUT => Response::Refused(OVERLOADED.into()),
                None => Response::Verified(for_logins.verify_and_cache(&password, hashes)),
                known => Response::Verified(known),
            }
        };
        let change = move |(edit, sender): (UserEdit, Sender), since: Instant| {
            let committed = edit::commit(&edit, &sender, &for_edits, since + QUEUE_TIMEOUT);
            committed.unwrap_or_else(Response::Refused)
        };
        Ok(Authenticator {
            logins: JobQueue::start("passwords", LOGIN_NICENESS, MAX_LOGINS_WAITING, check)?,
            edits: JobQueue::start("users", 0, MAX_EDITS_WAITING, change)?,
            store,
            cache,
            unconfirmed: Arc::default(),
        })
    }

    pub fn policy(&self) -> Arc<Policy> {
        self.store.policy()
    }

    /// Takes the cluster's users, which have changed, and tells every worker.
    pub fn update(&self, users: &Enforced) {
        self.store.update(users);
    }

    /// Answers at once if the password is known, and otherwise from another thread. The time for that
    /// runs from `since`.
    pub fn verify(
        &self,
        from: IpAddr,
        password: Password,
        hashes: Vec<String>,
        since: Instant,
        answer: OnResponse,
    ) {
        match self.cache.lookup_for(from, &password, &hashes, Instant::now()) {
            Lookup::Hit(hash) => answer(Response::Verified(Some(hash))),
            other => self.logins.push((password, hashes, other == Lookup::Miss), since, answer),
        }
    }

    /// Answers once the cluster has committed the edit, and it has been [confirmed](Self::confirm).
    pub fn edit(
        &self,
        ticket: Ticket,
        edit: UserEdit,
        sender: Sender,
        since: Instant,
        answer: OnResponse,
    ) {
        let (store, unconfirmed) = (self.store.clone(), self.unconfirmed.clone());
        let deadline = since + CONFIRMATION_TIMEOUT;
        let on_commit = move |response| match response {
            Response::UsersEdited { .. } => {
                let mut unconfirmed = unconfirmed.lock().expect("a panic stops the node");
                unconfirmed.insert(ticket, (response, answer));
                store.ask_agent(ticket, AdminRequest::ConfirmUsers(deadline - Instant::now()));
            }
            refusal => answer(refusal),
        };
        self.edits.push((edit, sender), since, Box::new(on_commit));
    }

    /// Takes the agent's word on whether the edit with this ticket holds throughout the cluster.
    /// Returns `false` if the ticket is not an edit's.
    pub fn confirm(&self, ticket: Ticket, outcome: &AdminAnswer) -> bool {
        let waiting = self.unconfirmed.lock().expect("a panic stops the node").remove(&ticket);
        let Some((response, answer)) = waiting else { return false };
        answer(match outcome {
            AdminAnswer::UsersConfirmed => response,
            _ => Response::Refused(UNCONFIRMED.into()),
        });
        true
    }

    /// Admits a web request by its `Authorization` header. It may block for a few seconds.
    pub fn authorize(
        &self,
        header: Option<&str>,
        from: IpAddr,
        required: Privilege,
    ) -> Result<(), Reply> {
        let (name, verified) = match header.and_then(basic_credentials) {
            Some((name, password)) => {
                let hashes = self.policy().enabled(&name).map(|user| user.passwords.clone());
                let (sender, response) = mpsc::channel();
                let answer = Box::new(move |response| _ = sender.send(response));
                self.verify(from, password, hashes.unwrap_or_default(), Instant::now(), answer);
                let Ok(Response::Verified(verified)) = response.recv() else {
                    return Err(Reply::text(503, "too many logins are waiting\n"));
                };
                (name, verified)
            }
            None => (DEFAULT_USER.to_owned(), None),
        };
        let failure = match self.policy().admit(&name, verified.as_deref()) {
            Some(user) if user.is_admin || required == Privilege::User => return Ok(()),
            Some(_) => AuditKind::Denied,
            None => AuditKind::FailedLogin,
        };
        // A browser always asks first without a password.
        if header.is_some() {
            audit::record_access(failure, &name, from, "HTTP", 0);
        }
        match required {
            Privilege::Admin => Err(Reply::text(401, "log in as an admin\n")),
            Privilege::User => Err(Reply::text(401, "log in as any user\n")),
        }
    }
}

fn basic_credentials(header: &str) -> Option<(String, Password)> {
    let (_, encoded) =
        header.split_once(' ').filter(|(kind, _)| kind.eq_ignore_ascii_case("basic"))?;
    let decoded = BASE64_STANDARD.decode(encoded).ok()?;
    let (name, password) = decoded.split_at(decoded.iter().position(|&byte| byte == b':')?);
    let password =
        Some(&password[1..]).filter(|password| password.len() <= MAX_CREDENTIAL_BYTES)?;
    Some((String::from_utf8_lossy(name).into_owned(), Password(password.into())))
}

/// A bounded queue of jobs, and the thread that runs them.
struct JobQueue<T>(SyncSender<(T, Instant, OnResponse)>);

impl<T: Send + 'static> JobQueue<T> {
    fn start(
        name: &str,
        niceness: i32,
        cap: usize,
        work: impl Fn(T, Instant) -> Response + Send + 'static,
    ) -> io::Result<JobQueue<T>> {
        let (sender, jobs) = mpsc::sync_channel::<(T, Instant, OnResponse)>(cap);
        let serve = move || {
            system::lower_priority(niceness);
            jobs.iter().for_each(|(job, since, answer)| answer(work(job, since)));
        };
        std::thread::Builder::new().name(name.into()).spawn(serve)?;
        Ok(JobQueue(sender))
    }

    fn push(&self, job: T, since: Instant, answer: OnResponse) {
        if let Err(TrySendError::Full((_, _, answer))) = self.0.try_send((job, since, answer)) {
            answer(Response::Refused(OVERLOADED.into()));
        }
    }
}
