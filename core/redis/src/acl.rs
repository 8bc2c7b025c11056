//! Who a connection is, and whether it may make a call.
//!
//! Rights are checked on what leaves for the node, step by step, and never on a command's name or
//! arguments. So a new command cannot forget to be checked, or name its keys wrongly, and a new
//! kind of call does not compile until it has a rule here.

pub mod channels;
pub(crate) mod rate;
pub mod rules;

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, LazyLock, Mutex},
};

use tallyport_model::{
    Instant,
    history::HistoryRequest,
    request::Request,
    step::{Op, OpRef, Script, ScriptOp, Step, StepRef, Steps, Traits, WriteOp},
    users::{DEFAULT_USER, KeyPattern, User, Users},
};

use self::rules::Sender;
use crate::{
    api::{Call, SlowLogCall},
    error::{Error, NO_ID, Result, quote},
    glob::Pattern,
    script_cache::{ScriptCache, is_for_library},
};

pub const NOT_LOGGED_IN: &str = "NOAUTH Authentication required.";
const WRONG_PASSWORD: &str = "WRONGPASS invalid username-password pair or user is disabled.";
/// What a node says to a login that it cannot check, since it has yet to learn any cluster's users.
pub const NOT_JOINED: &str = "UNAVAILABLE this node is not yet part of a cluster";

/// What a node demands of its clients.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Policy {
    /// The cluster's users, with their passwords and rights.
    pub users: Users,
    /// The node has yet to learn the cluster's users. Those above may only ask for `status` and
    /// `init`.
    pub provisional: bool,
    /// Whether to refuse writes that a resend would repeat.
    pub require_ids: bool,
    /// The key patterns of the users that have logged in. Begin with none.
    pub compiled: CompiledPatterns,
    /// The scripts that the node's connections have used. Begin with none.
    pub scripts: ScriptCache,
}

/// Each user's key patterns, compiled once for all of its connections. It is only a cache, so a
/// copy is empty and all are equal.
#[derive(Default)]
pub struct CompiledPatterns {
    by_user: Mutex<BTreeMap<String, Patterns>>,
    buckets: rate::Buckets,
}

type Patterns = Arc<UserPatterns>;

struct UserPatterns {
    /// For each [`Right`].
    keys: [Vec<Pattern>; 2],
    channels: Vec<Pattern>,
    /// It lies here since the user's connections share it too.
    bucket: Arc<rate::Bucket>,
}

impl CompiledPatterns {
    /// Those for the next edition of the users, in which each goes on with what is left of its rate.
    pub fn renewed(&self, users: &Users) -> CompiledPatterns {
        self.buckets.retain(|name| users.by_name.contains_key(name));
        CompiledPatterns { by_user: Mutex::default(), buckets: self.buckets.clone() }
    }

    fn of(&self, name: &str, user: &User) -> Patterns {
        let mut compiled = self.by_user.lock().expect("a panic stops the node");
        let entry = compiled.entry(name.to_owned());
        entry.or_insert_with(|| compile_patterns(user, self.buckets.of(name))).clone()
    }
}

impl Clone for CompiledPatterns {
    fn clone(&self) -> CompiledPatterns {
        CompiledPatterns::default()
    }
}

impl PartialEq for CompiledPatterns {
    fn eq(&self, _: &CompiledPatterns) -> bool {
        true
    }
}

impl Eq for CompiledPatterns {}

impl fmt::Debug for CompiledPatterns {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("CompiledPatterns")
    }
}

impl Default for Policy {
    /// Anyone may do anything.
    fn default() -> Policy {
        let anyone = Arc::new(User { needs_no_password: true, ..User::superuser() });
        let by_name = BTreeMap::from([(DEFAULT_USER.to_owned(), anyone)]);
        Policy {
            users: Users { edition: 0, by_name },
            provisional: false,
            require_ids: false,
            compiled: CompiledPatterns::default(),
            scripts: ScriptCache::default(),
        }
    }
}

impl Policy {
    /// The user of that name, if it is switched on.
    pub fn enabled(&self, name: &str) -> Option<&Arc<User>> {
        self.users.by_name.get(name).filter(|user| user.enabled)
    }

    /// The user, if the password with the `proven` hash lets it in, or if it needs none.
    pub fn admit(&self, name: &str, proven: Option<&str>) -> Option<&Arc<User>> {
        let knows = |user: &User| user.passwords.iter().any(|hash| Some(&**hash) == proven);
        self.enabled(name).filter(|user| user.needs_no_password || knows(user))
    }
}

impl Sender {
    /// Whether the same login would make an admin under this policy. An edit may be applied to a
    /// later table than the one that let it through, so it must ask each time.
    pub fn may_edit(&self, policy: &Policy) -> bool {
        policy.admit(&self.name, self.proven.as_deref()).is_some_and(|user| user.is_admin)
    }
}

pub struct Access {
    policy: Arc<Policy>,
    login: Option<Login>,
    /// Every call is allowed, so none need be looked at.
    unchecked: bool,
    /// Every read and every write with an ID is allowed, and so is every write without one.
    has_all_keys: bool,
    has_all_keys_without_id: bool,
    /// These are the user's, and are kept here since every command asks.
    pub is_low_priority: bool,
    pub has_rate: bool,
    /// It changes whenever the user may have.
    pub logins: u32,
}

struct Login {
    name: String,
    /// The hash of the password that was given, if one was needed.
    proven: Option<String>,
    user: Arc<User>,
    patterns: Patterns,
}

/// A user's rights on keys, for a script that runs away from its connection.
pub struct Rights(Login);

impl Rights {
    /// There are none to check if its user may do anything.
    pub fn of_script(script: &Script) -> Option<Rights> {
        script.user.as_deref().map(Rights::of_user)
    }

    pub fn of_user((name, user): &(String, User)) -> Rights {
        let (patterns, user) = (compile_patterns(user, Arc::default()), Arc::new(user.clone()));
        Rights(Login { name: name.to_owned(), proven: None, user, patterns })
    }

    pub fn may_read(&self, key: &[u8]) -> bool {
        self.0.may(Right::Read, key).is_ok()
    }

    pub fn may_take(&self, step: &Step) -> Result {
        self.0.may_take(Steps::from(std::slice::from_ref(step)).first().expect("there is one"))
    }

    /// See [`Access::screen`].
    pub fn screen<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Result {
        self.0.screen(keys)
    }
}

#[derive(Clone, Copy)]
enum Right {
    Read,
    Write,
}

impl Default for Access {
    fn default() -> Access {
        static OPEN: LazyLock<Arc<Policy>> = LazyLock::new(Arc::default);
        Access::new(OPEN.clone())
    }
}

impl Access {
    pub fn new(policy: Arc<Policy>) -> Access {
        let mut access = Access {
            policy,
            login: None,
            unchecked: false,
            has_all_keys: false,
            has_all_keys_without_id: false,
            is_low_priority: false,
            has_rate: false,
            logins: 0,
        };
        _ = access.log_in(DEFAULT_USER.to_owned(), None);
        access
    }

    pub fn policy(&self) -> &Arc<Policy> {
        &self.policy
    }

    pub fn user_name(&self) -> Option<&str> {
        self.login.as_ref().map(|login| &*login.name)
    }

    /// A failure leaves the connection who it was.
    pub fn log_in(&mut self, name: String, proven: Option<String>) -> Result {
        let refusal = if self.policy.provisional { NOT_JOINED } else { WRONG_PASSWORD };
        let user = self.policy.admit(&name, proven.as_deref()).ok_or(refusal)?.clone();
        self.has_all_keys = reaches_all(&user, Right::Read)
            && reaches_all(&user, Right::Write)
            && !self.policy.provisional;
        self.has_all_keys_without_id = self.has_all_keys && !self.policy.require_ids;
        self.unchecked = self.has_all_keys_without_id
            && user.is_admin
            && channels::globs(&user).any(|glob| glob == b"*");
        (self.is_low_priority, self.has_rate) = (user.is_low_priority, user.rate.is_some());
        self.logins = self.logins.wrapping_add(1);
        let patterns = self.policy.compiled.of(&name, &user);
        self.login = Some(Login { name, proven, user, patterns });
        Ok(())
    }

    /// Logs in again under a new policy, and fails if that is no longer possible. Otherwise it says
    /// whether the user has kept every right.
    pub fn renew(&mut self, policy: Arc<Policy>) -> Result<bool> {
        (self.policy, self.unchecked) = (policy, false);
        (self.has_all_keys, self.has_all_keys_without_id) = (false, false);
        let Some(Login { name, proven, user: old, .. }) = self.login.take() else {
            return Ok(false);
        };
        self.log_in(name, proven)?;
        let new = &self.login.as_ref().expect("it has just logged in").user;
        let keeps = |right| {
            patterns(&old, right).all(|was| patterns(new, right).any(|it| it.glob == was.glob))
        };
        Ok(keeps(Right::Read) && keeps(Right::Write) && (new.is_admin || !old.is_admin))
    }

    /// The user's name and rights, without its passwords, unless it may do anything.
    pub fn restricted_user(&self) -> Option<Arc<(String, User)>> {
        let user = |it: &Login| {
            (
                it.name.clone(),
                User { passwords: Vec::new(), keys: it.user.keys.clone(), ..*it.user },
            )
        };
        (!self.unchecked).then(|| Arc::new(self.login.as_ref().map(user).unwrap_or_default()))
    }

    /// Gives a request's scripts the rights against which their leaders will check their calls.
    #[inline]
    pub fn lend_rights(&self, request: &mut Request) {
        match request {
            Request::Publishing(_, request) => self.lend_rights(request),
            Request::Write { steps, .. } if steps.has(Traits::SCRIPT) => {
                self.lend_to_scripts(steps)
            }
            _ => {}
        }
    }

    #[inline(never)]
    fn lend_to_scripts(&self, steps: &mut Steps) {
        let user = self.restricted_user();
        let with_rights = |step: StepRef| {
            let Some(Op::Script(mut op)) = step.answered().then(|| step.rare_op())? else {
                return None;
            };
            let ScriptOp::Run(script) = &mut *op else { return None };
            (std::mem::replace(&mut script.user, user.clone()) != user).then_some(Op::Script(op))
        };
        // A script is compiled with its user's rights, which have seldom changed since.
        if steps.iter().all(|step| with_rights(step).is_none()) {
            return;
        }
        let mut lent = Steps::with_capacity(steps.as_bytes().len());
        for step in &*steps {
            match with_rights(step) {
                Some(op) => {
                    lent.push_op(step.slot(), step.key(), &op, step.position(), step.answered())
                }
                None => lent.push_ref(step),
            }
        }
        *steps = lent;
    }

    /// Counts a command against the user's rate, or refuses it.
    #[inline]
    pub fn charge(&self, now: Instant) -> Result {
        match self.login.as_ref().filter(|_| self.has_rate) {
            Some(Login { user, patterns, .. }) if let Some(rate) = user.rate => {
                patterns.bucket.take(rate, now)
            }
            _ => Ok(()),
        }
    }

    pub fn sender(&self) -> Result<Sender> {
        let login = self.login.as_ref().ok_or(NOT_LOGGED_IN)?;
        Ok(Sender { name: login.name.clone(), proven: login.proven.clone() })
    }

    pub fn require_admin(&self) -> Result {
        let login = self.login.as_ref().ok_or(NOT_LOGGED_IN)?;
        if login.user.is_admin { Ok(()) } else { Err(login.lacks("administer the cluster")) }
    }

    pub fn may_read(&self, key: &[u8]) -> bool {
        self.login.as_ref().is_some_and(|login| login.may(Right::Read, key).is_ok())
    }

    /// Refuses a command that names a key on which the user has no right at all, before any work is
    /// done for it. What passes must still be [permitted](Access::permit) step by step.
    pub fn screen<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> Result {
        self.login.as_ref().filter(|_| !self.unchecked).map_or(Ok(()), |login| login.screen(keys))
    }

    /// Whether any steps but a script's are allowed, in a request that can or cannot safely be sent again.
    #[inline]
    pub fn may_use_all_keys(&self, is_repeatable: bool) -> bool {
        if is_repeatable { self.has_all_keys } else { self.has_all_keys_without_id }
    }

    #[inline]
    pub fn permit(&self, call: &Call) -> Result {
        if self.unchecked { Ok(()) } else { self.examine(call) }
    }

    #[inline(never)]
    fn examine(&self, call: &Call) -> Result {
        let login = || self.login.as_ref().ok_or(NOT_LOGGED_IN);
        match call {
            Call::Verify { .. } | Call::Request(Request::Unpin(_)) => Ok(()),
            Call::InfoFields | Call::Moment | Call::Locate(_) => Ok(login().map(drop)?),
            Call::Subscriptions { topics, is_adding } => {
                self.permit_subscriptions(topics.iter().filter(|_| *is_adding))
            }
            Call::Topology => Ok(login().map(drop)?),
            Call::SlowLog(SlowLogCall::Settings) => Ok(login().map(drop)?),
            // The node may have joined by the time that the call is served, and the first password
            // may mean nothing in its cluster.
            Call::Admin { verb, .. } if matches!(&**verb, "status" | "init") => {
                self.require_admin()
            }
            Call::Admin { .. } | Call::EditUsers(..) if self.policy.provisional => {
                self.require_admin().and(Err(NOT_JOINED.into()))
            }
            Call::Admin { .. } | Call::EditUsers(..) | Call::SlowLog(_) | Call::Clients(_) => {
                self.require_admin()
            }
            Call::Request(_) if self.policy.provisional => Err(NOT_JOINED.into()),
            Call::Request(request) => self.examine_request(login()?, request),
        }
    }

    /// An ID counts as a key: to use it is to write it, and the answer may be anyone's receipt.
    fn examine_request(&self, login: &Login, request: &Request) -> Result {
        match request {
            _ if is_for_library(request) => Ok(()),
            Request::Read(steps) | Request::MergedRead(steps) | Request::ReadPinned(_, steps) => {
                // A write that is only tried gives away no more than one that is made.
                let may_try = |step: StepRef| {
                    login.may_on(Right::Read, step).or_else(|denial| match step.writes() {
                        true => login.may_take(step).or(Err(denial)),
                        false => Err(denial),
                    })
                };
                steps.iter().try_for_each(may_try)
            }
            Request::Write { steps, idempotency_key } => {
                match idempotency_key {
                    Some(idempotency_key) => login.may_settle(&idempotency_key.id)?,
                    None if self.policy.require_ids && steps.has(Traits::WRITES) => {
                        return Err(NO_ID.into());
                    }
                    None => {}
                }
                steps.iter().try_for_each(|step| login.may_take(step))
            }
            Request::MergedWrite { .. } if self.policy.require_ids => Err(NO_ID.into()),
            Request::MergedWrite { steps, .. } => {
                steps.iter().try_for_each(|step| login.may_take(step))
            }
            Request::Abort { idempotency_key, .. } => login.may_settle(&idempotency_key.id),
            Request::KeyScan(_)
            | Request::KeyScanAhead(..)
            | Request::KeyScanPinned(..)
            | Request::Pin
                if reaches_all(&login.user, Right::Read) =>
            {
                Ok(())
            }
            Request::KeyScan(_) | Request::KeyScanAhead(..) | Request::KeyScanPinned(..) => {
                Err(login.lacks("list or count all keys"))
            }
            // Pins are few, and backups need them.
            Request::Pin => Err(login.lacks("pin a snapshot of all keys")),
            Request::Unpin(_) | Request::Outages | Request::ScriptTime { .. } => Ok(()),
            Request::Control { .. } => self.require_admin(),
            Request::History(request) => match &**request {
                HistoryRequest::Configure(_) => self.require_admin(),
                // The reply leaves out the other keys that the user may not read.
                HistoryRequest::Key(query) => login.may(Right::Read, &query.key),
                _ if reaches_all(&login.user, Right::Read) => Ok(()),
                _ => Err(login.lacks("read the changes to all keys")),
            },
            Request::Continuation { request, .. } | Request::ForCluster(_, request) => {
                self.examine_request(login, request)
            }
            Request::PubSub(ops) => ops.iter().try_for_each(|op| login.may_do(op)),
            Request::Publishing(ops, request) => {
                ops.iter().try_for_each(|op| login.may_do(op))?;
                self.examine_request(login, request)
            }
            Request::Outcome { id } => login.may_settle(id),
            Request::Peek { id } => login.may(Right::Read, id),
        }
    }
}

impl Login {
    fn screen<'a>(&self, mut keys: impl Iterator<Item = &'a [u8]>) -> Result {
        let reaches = |key| self.patterns.keys.iter().flatten().any(|pattern| pattern.matches(key));
        let forbidden = keys.find(|key| !reaches(key));
        forbidden.map_or(Ok(()), |key| Err(self.lacks(&format!("access the {} key", quote(key)))))
    }

    /// A step needs the right to read unless it is known to give nothing away.
    fn may_take(&self, step: StepRef) -> Result {
        let rare_op = step.rare_op();
        // A script's own steps use no key. Those of its calls are checked wherever it runs.
        if let Some(Op::Script(_)) = rare_op {
            return Ok(());
        }
        if !step.writes() {
            return self.may_on(Right::Read, step);
        }
        self.may_on(Right::Write, step)?;
        // An answer says whether the key, the field or the member was there, and the last two are a
        // key's contents. An add is never blind, since whether it overflows depends on the value.
        let shows_no_contents = step.field().is_none() || !step.answered();
        let is_blind = match (step.op(), rare_op) {
            (OpRef::Set { .. } | OpRef::Delete { .. }, _) => shows_no_contents,
            (_, Some(Op::WriteOp { edit, .. })) => match *edit {
                WriteOp::Store { .. } => shows_no_contents,
                WriteOp::Insert(_) | WriteOp::Remove(_) => !step.answered(),
                _ => false,
            },
            _ => false,
        };
        if is_blind { Ok(()) } else { self.may(Right::Read, step.key()) }
    }

    fn may_on(&self, right: Right, step: StepRef) -> Result {
        match step.rare_op() {
            Some(Op::Keyspace(_)) if !reaches_all(&self.user, right) => {
                Err(self.lacks("access all keys"))
            }
            // It only orders a write, and no client is told its output.
            Some(Op::Unchanged { .. } | Op::Reserve(_))
                if self.may(Right::Write, step.key()).is_ok() =>
            {
                Ok(())
            }
            _ => self.may(right, step.key()),
        }
    }

    fn may_settle(&self, id: &[u8]) -> Result {
        self.may(Right::Write, id).and_then(|()| self.may(Right::Read, id))
    }

    fn may(&self, right: Right, key: &[u8]) -> Result {
        if self.patterns.keys[right as usize].iter().any(|pattern| pattern.matches(key)) {
            return Ok(());
        }
        let verb = if let Right::Read = right { "read" } else { "write" };
        Err(self.lacks(&format!("{verb} the {} key", quote(key))))
    }

    #[cold]
    fn lacks(&self, what: &str) -> Error {
        format!("NOPERM User {} has no permissions to {what}", self.name).into()
    }
}

fn patterns(user: &User, right: Right) -> impl Iterator<Item = &KeyPattern> {
    user.keys.iter().filter(move |pattern| match right {
        Right::Read => user.may_read && pattern.read,
        Right::Write => user.may_write && pattern.write,
    })
}

/// `ACL SETUSER` refuses a pattern that does not compile. Any other grants nothing.
fn compile_patterns(user: &User, bucket: Arc<rate::Bucket>) -> Patterns {
    let compile = |right| {
        patterns(user, right).filter_map(|pattern| Pattern::new(&pattern.glob).ok()).collect()
    };
    let channels = channels::globs(user).filter_map(|glob| Pattern::new(glob).ok()).collect();
    Arc::new(UserPatterns { keys: [Right::Read, Right::Write].map(compile), channels, bucket })
}

fn reaches_all(user: &User, right: Right) -> bool {
    patterns(user, right).any(|pattern| *pattern.glob == *b"*")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_connections_of_a_user_share_its_patterns_until_the_policy_changes() {
        let patterns = |policy: &Arc<Policy>| Access::new(policy.clone()).login.unwrap().patterns;
        let policy = Arc::<Policy>::default();
        assert!(Arc::ptr_eq(&patterns(&policy), &patterns(&policy)));

        let mut next = Policy::clone(&policy);
        Arc::make_mut(next.users.by_name.get_mut(DEFAULT_USER).unwrap()).keys.clear();
        assert!(patterns(&Arc::new(next)).keys.iter().all(Vec::is_empty));
    }
}
