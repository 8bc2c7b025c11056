//! A user as it is stored and sent, which is in the fields that the first release had.
//!
//! Users lie inside maps, backups and the steps of scripts, so no field can be added. A later setting is
//! instead written as its rule among the passwords. No hash can pass for one, since each begins with `$`.

use serde::{Deserialize, Serialize};

use super::KeyPattern;

const LOW_PRIORITY: &str = "priority=low";
const RATE: &str = "rate=";

#[derive(Serialize, Deserialize)]
pub struct User {
    enabled: bool,
    needs_no_password: bool,
    passwords: Vec<String>,
    may_read: bool,
    may_write: bool,
    is_admin: bool,
    keys: Vec<KeyPattern>,
}

impl super::User {
    /// The rules of `ACL SETUSER` that give it its priority and its rate, unless those are the defaults.
    pub fn limit_rules(&self) -> impl Iterator<Item = String> + use<> {
        let priority = self.is_low_priority.then(|| LOW_PRIORITY.to_owned());
        priority.into_iter().chain(self.rate.map(|rate| format!("{RATE}{rate}")))
    }
}

impl From<super::User> for User {
    fn from(mut user: super::User) -> User {
        let rules = user.limit_rules();
        user.passwords.extend(rules);
        let super::User { enabled, needs_no_password, may_read, may_write, is_admin, .. } = user;
        let (passwords, keys) = (user.passwords, user.keys);
        User { enabled, needs_no_password, passwords, may_read, may_write, is_admin, keys }
    }
}

impl From<User> for super::User {
    fn from(stored: User) -> super::User {
        let User { enabled, needs_no_password, mut passwords, may_read, may_write, is_admin, keys } =
            stored;
        let rate = passwords.last().and_then(|it| it.strip_prefix(RATE)?.parse().ok());
        passwords.pop_if(|_| rate.is_some());
        let is_low_priority = passwords.pop_if(|it| it == LOW_PRIORITY).is_some();
        super::User {
            enabled,
            needs_no_password,
            passwords,
            may_read,
            may_write,
            is_admin,
            keys,
            is_low_priority,
            rate,
        }
    }
}

#[test]
fn a_priority_and_a_rate_are_stored_and_are_never_taken_for_passwords() {
    use crate::codec;

    for (is_low_priority, rate) in [(false, 0), (true, 0), (false, 1), (true, u32::MAX)] {
        let (passwords, rate) = (vec!["$a".to_owned(), "$b".to_owned()], rate.try_into().ok());
        let user = super::User { passwords, is_low_priority, rate, ..super::User::superuser() };
        assert_eq!(codec::decode::<super::User>(&codec::encode(&user)).unwrap(), user);
    }
}
