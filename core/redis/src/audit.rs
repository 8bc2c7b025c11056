//! A connection's logins and denials, which wait here until the node takes them for its audit log.
//!
//! Rights are checked in many places, so a denial is noted where its error is written.

/// A longer name is cut short.
const MAX_NAME_CHARS: usize = 128;
/// Further entries of one turn are only counted.
const MAX_ENTRIES: usize = 16;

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

#[derive(Default)]
pub struct AuditTrail {
    /// Whom the connection has logged in as, unless it is the default user.
    pub user: Option<String>,
    pub entries: Vec<AuditEntry>,
}

impl AuditTrail {
    pub fn note_login(&mut self, user: &str, has_succeeded: bool) {
        let user: String = user.chars().take(MAX_NAME_CHARS).collect();
        if has_succeeded {
            self.user = Some(user.clone());
        }
        self.note(if has_succeeded { AuditKind::Login } else { AuditKind::FailedLogin }, user, "");
    }

    pub fn note_error(&mut self, line: &str) {
        if line.starts_with("NOPERM ")
            || line.starts_with("EXECABORT") && line.contains(": NOPERM ")
        {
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
