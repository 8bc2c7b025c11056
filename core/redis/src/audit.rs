//! A connection's logins and denials, which wait here until the node takes them for its audit log.
//!
//! Rights are checked in many places, so a denial is noted where its error is written. A script may
//! catch that error, or imitate it, so there it is noted where the script is run.

use std::sync::{Arc, Mutex};

use crate::{
    error::Error,
    limits::audit::{MAX_ENTRIES, MAX_NAME_CHARS},
};

/// Something that a connection has done.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AuditEntry {
    /// What happened.
    pub kind: AuditKind,
    /// The user who did it, or whose name was tried.
    pub user: String,
    /// For a denial, the error.
    pub detail: String,
    /// How many later entries of this kind there was no room for.
    pub omitted: u64,
}

/// The kinds of [`AuditEntry`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AuditKind {
    /// The user has logged in.
    Login,
    /// A login has been refused.
    FailedLogin,
    /// A command has been refused for want of a right.
    Denied,
}

/// The users and errors of a connection's scripts that have been denied a call.
#[derive(Clone, Default)]
pub struct ScriptDenials(Arc<Mutex<Vec<(String, Error)>>>);

impl ScriptDenials {
    pub fn note(&self, user: &str, denial: Error) {
        self.0.lock().expect("a panic stops the node").push((user.into(), denial));
    }

    fn take(&self) -> Vec<(String, Error)> {
        std::mem::take(&mut self.0.lock().expect("a panic stops the node"))
    }
}

#[derive(Default)]
pub struct AuditTrail {
    /// Whom the connection has logged in as, unless it is the default user.
    pub user: Option<String>,
    entries: Vec<AuditEntry>,
    /// Nothing until it has sent a script.
    of_scripts: Option<ScriptDenials>,
}

impl AuditTrail {
    pub fn script_denials(&mut self) -> ScriptDenials {
        self.of_scripts.get_or_insert_default().clone()
    }

    #[inline]
    pub fn take_entries(&mut self) -> Vec<AuditEntry> {
        for (user, denial) in self.of_scripts.as_ref().map(ScriptDenials::take).unwrap_or_default()
        {
            self.note(AuditKind::Denied, user, &denial.into_text());
        }
        std::mem::take(&mut self.entries)
    }

    pub fn note_login(&mut self, user: &str, has_succeeded: bool) {
        let user: String = user.chars().take(MAX_NAME_CHARS).collect();
        if has_succeeded {
            self.user = Some(user.clone());
        }
        self.note(if has_succeeded { AuditKind::Login } else { AuditKind::FailedLogin }, user, "");
    }

    pub fn note_error(&mut self, error: &Error) {
        let Error::Reply(line) = error else { return };
        let cause = line.split_once(": ").filter(|_| line.starts_with("EXECABORT"));
        if cause.map_or(&**line, |(_, cause)| cause).starts_with("NOPERM ") {
            let user = self.user.as_deref().unwrap_or(tallyport_model::users::DEFAULT_USER);
            self.note(AuditKind::Denied, user.into(), line);
        }
    }

    fn note(&mut self, kind: AuditKind, user: String, detail: &str) {
        let is_full = self.entries.len() >= MAX_ENTRIES;
        match self.entries.iter_mut().rfind(|entry| is_full && entry.kind == kind) {
            Some(last) => last.omitted += 1,
            None => self.entries.push(AuditEntry { kind, user, detail: detail.into(), omitted: 0 }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::AuditKind;
    use crate::{Call, Session};

    #[test]
    fn a_login_that_is_abandoned_counts_as_failed() {
        let (mut session, now) = (Session::new(1), tallyport_model::Instant(0));
        session.abandon_login();
        session.receive(b"AUTH shop guess\r\n", now);
        assert!(matches!(session.poll(now), Some((_, Call::Verify { .. }))));
        session.abandon_login();
        let entries = session.take_audit_entries().into_iter().map(|it| (it.kind, it.user));
        assert_eq!(Vec::from_iter(entries), [(AuditKind::FailedLogin, "shop".into())]);
    }
}
