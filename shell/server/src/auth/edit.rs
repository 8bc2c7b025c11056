//! Commits one change to the users, by compare-and-swap on the whole table.
//!
//! The map's group takes a table only if it is the next edition, so of two edits made at once on
//! different nodes one is made again on top of the other, and neither is lost. Its sender must be an
//! admin in the very table that it replaces, so nobody can undo their own revocation.
//!
//! An edit is made again only if its table is known to have been turned down. Otherwise it could act a
//! second time, and undo what came after the first.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tallyport_redis::{Response, Sender, UserEdit};

use super::{passwords::Argon, policy::PolicyStore};

pub const OVERLOADED: &str = "OVERLOADED too many logins or changes to users are waiting";
const REVOKED: &str = "NOPERM this login no longer has permissions to administer the cluster";
const OVERTAKEN: &str = "UNKNOWN the change may have been made, and then undone by another";
const PROPOSE_INTERVAL: Duration = Duration::from_millis(200);

/// Applies `edit` to the latest table until the cluster takes it, or until `deadline`. An error is
/// the line to answer with.
pub fn commit(
    edit: &UserEdit,
    sender: &Sender,
    store: &PolicyStore,
    deadline: Instant,
) -> Result<Response, String> {
    let mut policy =
        store.cluster_policy().ok_or("UNAVAILABLE this node is not yet part of a cluster")?;
    let mut failure = OVERLOADED;
    while Instant::now() < deadline {
        if !sender.may_edit(&policy) {
            return Err(REVOKED.into());
        }
        let proposed = Arc::new(edit.apply(&policy.users, &Argon)?);
        if store.is_secure() && proposed.by_name.values().any(|user| user.needs_no_password) {
            return Err("ERR nopass is not allowed in a secure cluster".into());
        }
        let removed = policy.users.by_name.len().saturating_sub(proposed.by_name.len());
        failure = "UNKNOWN the shard map's group has not agreed yet; send the same change again";
        // Propose once even if hashing used up the time. Otherwise a slow node would never propose.
        policy = store.propose(&proposed, PROPOSE_INTERVAL);
        while policy.users.edition < proposed.edition && Instant::now() < deadline {
            policy = store.propose(&proposed, PROPOSE_INTERVAL);
        }
        if policy.users.edition < proposed.edition || store.was_turned_down(&proposed) {
            continue;
        }
        // An equal table may have been an earlier edit's, so only the latest shows that this one holds.
        // Applying it again may salt a password anew, so its user is compared first.
        let is_as_proposed = |name| policy.users.by_name.get(name) == proposed.by_name.get(name);
        let is_in_force = policy.users == *proposed
            || matches!(edit, UserEdit::Set(name, _) if is_as_proposed(name))
            || edit.apply(&policy.users, &Argon).is_ok_and(|it| it.by_name == policy.users.by_name);
        if !is_in_force {
            return Err(OVERTAKEN.into());
        }
        match edit {
            UserEdit::Set(user, _) => tracing::info!(user, "a user was set"),
            UserEdit::Delete(_) => tracing::info!(removed, "users were deleted"),
            UserEdit::AtEdition(..) => tracing::info!(removed, "a restore changed a user"),
        }
        return Ok(Response::UsersEdited { removed });
    }
    Err(failure.into())
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        placement::AdminRequest,
        users::{Enforced, RecentEditions, User, Users},
    };
    use tallyport_node::Input;
    use tallyport_redis::{Call, Session};

    use super::*;
    use crate::{mail::Mail, mailbox::MailboxReceiver};

    /// Makes the user `ann` on a node that next hears only of the result of all of `edits`.
    /// Returns the answer, and whether the node proposed the edit again.
    fn overtaken_by(edits: &[UserEdit], keeps_editions: bool) -> (Result<Response, String>, bool) {
        let (mut session, now) = (Session::new(1), tallyport_model::Instant(0));
        session.receive(b"ACL SETUSER ann\r\n", now);
        let Some((_, Call::EditUsers(edit, sender))) = session.poll(now) else { panic!() };
        let mut worker = MailboxReceiver::new().unwrap();
        let store = PolicyStore::new(None, false, vec![worker.mailbox()]);
        store.update(&Enforced::default());
        let (mut users, mut recent) = (store.policy().users.clone(), RecentEditions::default());
        for edit in edits {
            users = edit.apply(&users, &Argon).unwrap();
            recent = if keeps_editions { recent.with(&users) } else { recent };
        }
        let (mut latest, mut has_repeated) = (Enforced { users: users.into(), recent }, false);
        let deadline = Instant::now() + Duration::from_secs(60);
        std::thread::scope(|scope| {
            let editor = scope.spawn(|| commit(&edit, &sender, &store, deadline));
            while !editor.is_finished() {
                let mut mail = Vec::new();
                worker.collect(&mut mail);
                for mail in mail {
                    if let Mail::Input(Input::Admin(_, AdminRequest::ProposeUsers(users))) = mail {
                        if users.edition > latest.users.edition {
                            (latest.users, has_repeated) = (users, true);
                        }
                        store.update(&latest);
                    }
                }
            }
            (editor.join().unwrap(), has_repeated)
        })
    }

    #[test]
    fn an_edit_is_made_again_only_if_it_is_known_to_have_lost() {
        let set = |name: &str| UserEdit::Set(name.into(), Vec::new());
        let undone = [set("ann"), UserEdit::Delete(vec!["ann".into()])];
        let done = || Ok(Response::UsersEdited { removed: 0 });
        for keeps_editions in [true, false] {
            assert_eq!(overtaken_by(&undone, keeps_editions), (Err(OVERTAKEN.into()), false));
            assert_eq!(overtaken_by(&[set("ann"), set("bob")], keeps_editions), (done(), false));
        }
        assert_eq!(overtaken_by(&[set("bob"), set("cy")], true), (done(), true));
    }

    #[test]
    fn a_new_password_is_in_force_unless_a_later_edit_has_undone_it() {
        let done = Ok(Response::UsersEdited { removed: 0 });
        for (deleted, expected) in [("bob", done), ("ann", Err(OVERTAKEN.into()))] {
            let (mut session, now) = (Session::new(1), tallyport_model::Instant(0));
            session.receive(b"ACL SETUSER ann reset on >sesame\r\n", now);
            let Some((_, Call::EditUsers(edit, sender))) = session.poll(now) else { panic!() };
            let mut worker = MailboxReceiver::new().unwrap();
            let store = PolicyStore::new(None, false, vec![worker.mailbox()]);
            store.update(&Enforced::default());
            let later = UserEdit::Delete(vec![deleted.into()]);
            let deadline = Instant::now() + Duration::from_secs(60);
            std::thread::scope(|scope| {
                let editor = scope.spawn(|| commit(&edit, &sender, &store, deadline));
                while !editor.is_finished() {
                    let mut mail = Vec::new();
                    worker.collect(&mut mail);
                    for mail in mail {
                        if let Mail::Input(Input::Admin(_, AdminRequest::ProposeUsers(it))) = mail {
                            let users = later.apply(&it, &Argon).unwrap().into();
                            store.update(&Enforced { users, ..Enforced::default() });
                        }
                    }
                }
                assert_eq!(editor.join().unwrap(), expected);
            });
        }
    }

    #[test]
    fn an_edit_that_is_bound_to_an_edition_is_not_made_to_a_later_one() {
        let edit = UserEdit::AtEdition(2, UserEdit::Set("mal".into(), Vec::new()).into());
        let users = |edition| Users { edition, ..tallyport_redis::Policy::default().users };
        assert!(edit.apply(&users(2), &Argon).unwrap().by_name.contains_key("mal"));
        assert!(edit.apply(&users(3), &Argon).unwrap_err().starts_with("UNKNOWN"));
    }

    #[test]
    fn an_edit_is_refused_if_its_sender_has_been_deleted_since_it_was_let_through() {
        let (mut session, now) = (Session::new(1), tallyport_model::Instant(0));
        session.receive(b"ACL SETUSER default on nopass +@all\r\n", now);
        let Some((_, Call::EditUsers(edit, sender))) = session.poll(now) else { panic!() };

        let worker = MailboxReceiver::new().unwrap();
        let store = PolicyStore::new(None, false, vec![worker.mailbox()]);
        let ops = Arc::new(User { passwords: vec!["hash".into()], ..User::superuser() });
        let users = Users { edition: 2, by_name: [("ops".to_owned(), ops)].into() }.into();
        store.update(&Enforced { users, ..Enforced::default() });
        let deadline = Instant::now() + Duration::from_secs(20);
        assert_eq!(commit(&edit, &sender, &store, deadline), Err(REVOKED.into()));
    }
}
