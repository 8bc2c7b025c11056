//! A node's users: the policy that its connections are under, and the slow work of keeping it.
//!
//! One thread checks passwords and another edits the table, so neither ever delays a trade, and a
//! flood of logins cannot hold up a revocation.

mod edit;
mod passwords;
mod policy;

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, SyncSender, TrySendError},
    },
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use edit::OVERLOADED;
use passwords::Proven;
pub use passwords::{Argon, new_password};
use policy::PolicyStore;
use tallyport_model::users::{DEFAULT_USER, Users};
use tallyport_redis::{Password, Policy, Response, UserEdit, limits::MAX_CREDENTIAL_BYTES};

use crate::{config::Config, mail::Mail, mailbox::Mailbox, net::http::Reply, system};

/// Further logins, or edits, are answered `OVERLOADED`.
const MAX_LOGINS_WAITING: usize = 4096;
const MAX_EDITS_WAITING: usize = 64;
/// So are those that have waited this long, which leaves time to answer within 3 seconds.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// On a core that a worker wants too, checking passwords gets about a tenth. Edits do not give way:
/// only an admin can ask for one, and it may be a revocation.
const LOGIN_NICENESS: i32 = 10;

pub type Answer = Box<dyn FnOnce(Response) + Send>;

/// What a web page demands of its reader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    User,
    Admin,
}

pub struct Authenticator {
    register: Arc<PolicyStore>,
    proven: Arc<Proven>,
    logins: Queue<(Password, Vec<String>)>,
    edits: Queue<UserEdit>,
}

impl Authenticator {
    /// Its threads end when it is dropped.
    pub fn start(config: &Config, workers: Vec<Arc<Mailbox<Mail>>>) -> io::Result<Authenticator> {
        let (register, proven) =
            (Arc::new(PolicyStore::new(config, workers)), Arc::<Proven>::default());
        let (for_logins, for_edits) = (proven.clone(), register.clone());
        let check = move |(password, hashes): (Password, Vec<String>), since: Instant| {
            // Of a crowd that came with one password, only the first is hashed.
            match for_logins.recall(&password, &hashes) {
                None if since.elapsed() > STALE_AFTER => Response::Refused(OVERLOADED.into()),
                None => Response::Verified(for_logins.prove(&password, hashes)),
                known => Response::Verified(known),
            }
        };
        let change = move |edit, since: Instant| {
            edit::commit(&edit, &for_edits, since + STALE_AFTER).unwrap_or_else(Response::Refused)
        };
        Ok(Authenticator {
            logins: Queue::start("passwords", LOGIN_NICENESS, MAX_LOGINS_WAITING, check)?,
            edits: Queue::start("users", 0, MAX_EDITS_WAITING, change)?,
            register,
            proven,
        })
    }

    pub fn policy(&self) -> Arc<Policy> {
        self.register.policy()
    }

    /// Takes the cluster's users from a map. If they are news, every worker is told.
    pub fn learn(&self, users: &Users) {
        self.register.learn(users);
    }

    /// Answers at once if the password is known, and otherwise from another thread.
    pub fn verify(&self, password: Password, hashes: Vec<String>, answer: Answer) {
        match self.proven.recall(&password, &hashes) {
            None => self.logins.push((password, hashes), answer),
            known => answer(Response::Verified(known)),
        }
    }

    /// Answers once the cluster has committed the edit, and this node enforces it.
    pub fn edit(&self, edit: UserEdit, answer: Answer) {
        self.edits.push(edit, answer);
    }

    /// Admits a web request by its `Authorization` header. It may block for a few seconds.
    pub fn authorize(&self, header: Option<&str>, need: Need) -> Result<(), Reply> {
        let (name, proven) = match header.and_then(basic_credentials) {
            Some((name, password)) => {
                let hashes = self.policy().enabled(&name).map(|user| user.passwords.clone());
                let (sender, response) = mpsc::channel();
                let answer = Box::new(move |response| _ = sender.send(response));
                self.verify(password, hashes.unwrap_or_default(), answer);
                let Ok(Response::Verified(proven)) = response.recv() else {
                    return Err(Reply::text(503, "too many logins are waiting\n"));
                };
                (name, proven)
            }
            None => (DEFAULT_USER.to_owned(), None),
        };
        match self.policy().admit(&name, proven.as_deref()) {
            Some(user) if user.is_admin || need == Need::User => Ok(()),
            _ if need == Need::Admin => Err(Reply::text(401, "log in as an admin\n")),
            _ => Err(Reply::text(401, "log in as any user\n")),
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

/// Jobs for one thread.
struct Queue<T>(SyncSender<(T, Instant, Answer)>);

impl<T: Send + 'static> Queue<T> {
    fn start(
        name: &str,
        niceness: i32,
        cap: usize,
        work: impl Fn(T, Instant) -> Response + Send + 'static,
    ) -> io::Result<Queue<T>> {
        let (sender, jobs) = mpsc::sync_channel::<(T, Instant, Answer)>(cap);
        let serve = move || {
            system::give_way(niceness);
            jobs.iter().for_each(|(job, since, answer)| answer(work(job, since)));
        };
        std::thread::Builder::new().name(name.into()).spawn(serve)?;
        Ok(Queue(sender))
    }

    fn push(&self, job: T, answer: Answer) {
        if let Err(TrySendError::Full((_, _, answer))) =
            self.0.try_send((job, Instant::now(), answer))
        {
            answer(Response::Refused(OVERLOADED.into()));
        }
    }
}
