//! The rules of `ACL SETUSER`: how they are spelt, and what they do to the table of users.

use std::{fmt, num::NonZeroU32, sync::Arc};

use tallyport_model::{
    Blob,
    users::{KeyPattern, User, Users},
};

use crate::{
    error::{Result, quote},
    glob::Pattern,
    limits::{MAX_CREDENTIAL_BYTES, MAX_PASSWORDS, MAX_PATTERNS, MAX_RATE, MAX_RULES, MAX_USERS},
    resp::{Arguments, natural},
};

/// A password, which is kept out of logs.
#[derive(Clone, PartialEq, Eq)]
pub struct Password(pub Blob);

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Password")
    }
}

/// Hashing is slow and needs entropy, so it is the node's.
pub trait Hasher {
    /// Makes a salted hash, which is what the cluster stores.
    fn hash(&self, password: &Password) -> String;
    /// Whether `hash` was made from `password`.
    fn verify(&self, password: &Password, hash: &str) -> bool;
    /// Whether `text` has the form of what [`Hasher::hash`] makes.
    fn is_hash(&self, text: &str) -> bool;
}

/// A change to the table. Making it twice is the same as making it once.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum UserEdit {
    /// `ACL SETUSER`: applies the rules in order, to a user that is created if need be.
    Set(String, Vec<Rule>),
    /// `ACL DELUSER`: removes those of these users that exist.
    Delete(Vec<String>),
    /// An edit that may be made only to this edition of the table.
    AtEdition(u64, Box<UserEdit>),
}

/// One rule of `ACL SETUSER`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Rule {
    /// `on` or `off`.
    Enabled(bool),
    /// `>password`.
    AddPassword(Password),
    /// `<password`.
    RemovePassword(Password),
    /// Adds a password that has been hashed already.
    AddHash(String),
    /// Removes the password that has this hash.
    RemoveHash(String),
    /// Forgets all passwords, and says whether any will now do.
    ResetPasswords {
        /// True for `nopass`, and false for `resetpass`.
        needs_none: bool,
    },
    /// Allows the keys or the channels that match a pattern.
    AddKeys(KeyPattern),
    /// `resetkeys`: allows no keys.
    ResetKeys,
    /// `resetchannels`: allows no channels.
    ResetChannels,
    /// Gives or takes those of the three rights that are named.
    Rights {
        /// Whether the named rights are given or taken.
        given: bool,
        /// Names the right to read keys.
        read: bool,
        /// Names the right to write keys.
        write: bool,
        /// Names the right to administer the cluster.
        admin: bool,
    },
    /// `priority=low` or `priority=normal`.
    LowPriority(bool),
    /// `rate=N`, where zero removes the cap.
    Rate(Option<NonZeroU32>),
    /// `reset`: returns the user to the state of a new one.
    Reset,
}

impl UserEdit {
    pub(crate) fn set(name: &[u8], words: Arguments) -> Result<UserEdit> {
        if !(1..=MAX_CREDENTIAL_BYTES).contains(&name.len())
            || !name.iter().all(|&letter| letter.is_ascii_graphic() && letter != b':')
        {
            return Err("ERR Usernames must be short, and without spaces or colons".into());
        }
        if words.len() > MAX_RULES {
            return Err(format!("ERR too many rules: the limit is {MAX_RULES}").into());
        }
        let rule = |(word, number)| {
            // A mistyped rule may be a password, so it is not repeated.
            parse(word).map_err(|why| format!("ERR Error in ACL SETUSER modifier {number}: {why}"))
        };
        let rules = words.iter().zip(1..).filter_map(|word| rule(word).transpose());
        let rules = rules.collect::<std::result::Result<_, _>>()?;
        Ok(UserEdit::Set(String::from_utf8_lossy(name).into_owned(), rules))
    }

    /// The next edition of `users`, or an error reply.
    pub fn apply(&self, users: &Users, hasher: &impl Hasher) -> std::result::Result<Users, String> {
        let (old, mut users) = (users, Users { edition: users.edition + 1, ..users.clone() });
        match self {
            UserEdit::AtEdition(edition, edit) if *edition == old.edition => {
                return edit.apply(old, hasher);
            }
            UserEdit::AtEdition(..) => {
                return Err(
                    "UNKNOWN the users have changed meanwhile; send the same change again".into()
                );
            }
            UserEdit::Delete(names) => users.by_name.retain(|name, _| !names.contains(name)),
            UserEdit::Set(name, rules) => {
                let user = Arc::make_mut(users.by_name.entry(name.clone()).or_default());
                rules.iter().try_for_each(|rule| rule.apply(user, hasher))?;
            }
        }
        at_most(MAX_USERS, users.by_name.len(), "users")?;
        if !users.has_admin() {
            return Err("ERR that would leave no user who can log in as an admin".into());
        }
        Ok(users)
    }
}

impl Rule {
    fn apply(&self, user: &mut User, hasher: &impl Hasher) -> std::result::Result<(), String> {
        let add = |user: &mut User, hash: String| {
            user.needs_no_password = false;
            user.passwords.retain(|known| *known != hash);
            user.passwords.push(hash);
        };
        match self {
            Rule::Enabled(enabled) => user.enabled = *enabled,
            Rule::AddPassword(password) => {
                if !user.passwords.iter().any(|hash| hasher.verify(password, hash)) {
                    add(user, hasher.hash(password));
                }
            }
            Rule::RemovePassword(password) => {
                user.passwords.retain(|hash| !hasher.verify(password, hash));
            }
            Rule::AddHash(hash) if hasher.is_hash(hash) => add(user, hash.clone()),
            Rule::AddHash(_) => return Err("ERR # takes a hash as ACL LIST shows it".into()),
            Rule::RemoveHash(hash) => user.passwords.retain(|known| known != hash),
            Rule::ResetPasswords { needs_none } => {
                (user.passwords, user.needs_no_password) = (Vec::new(), *needs_none);
            }
            Rule::AddKeys(pattern) if user.keys.contains(pattern) => {}
            Rule::AddKeys(pattern) => user.keys.push(pattern.clone()),
            Rule::ResetKeys => user.keys.retain(KeyPattern::is_for_channels),
            Rule::ResetChannels => {
                user.keys.retain(|pattern| !pattern.is_for_channels());
                user.keys.push(KeyPattern { glob: Blob::default(), read: false, write: false });
            }
            &Rule::Rights { given, read, write, admin } => {
                let held = [&mut user.may_read, &mut user.may_write, &mut user.is_admin];
                let named = held.into_iter().zip([read, write, admin]).filter(|(_, named)| *named);
                named.for_each(|(right, _)| *right = given);
            }
            Rule::LowPriority(is_low) => user.is_low_priority = *is_low,
            Rule::Rate(rate) => user.rate = *rate,
            Rule::Reset => *user = User::default(),
        }
        at_most(MAX_PASSWORDS, user.passwords.len(), "passwords")?;
        at_most(MAX_PATTERNS, user.keys.len(), "key patterns")
    }
}

fn at_most(limit: usize, count: usize, what: &str) -> std::result::Result<(), String> {
    if count > limit { Err(format!("ERR too many {what}: the limit is {limit}")) } else { Ok(()) }
}

/// `None` is a rule about commands that every user may send.
fn parse(word: &[u8]) -> std::result::Result<Option<Rule>, String> {
    if word.len() > MAX_CREDENTIAL_BYTES {
        return Err(format!("the limit is {MAX_CREDENTIAL_BYTES} bytes"));
    }
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    let rights = |read, write, admin| Rule::Rights {
        given: matches!(word[0], b'+' | b'a' | b'A'),
        read,
        write,
        admin,
    };
    Ok(Some(match &word.to_ascii_lowercase()[..] {
        b"on" => Rule::Enabled(true),
        b"off" => Rule::Enabled(false),
        b"nopass" => Rule::ResetPasswords { needs_none: true },
        b"resetpass" => Rule::ResetPasswords { needs_none: false },
        b"allkeys" => keys(b"*", true, true)?,
        b"resetkeys" => Rule::ResetKeys,
        b"reset" => Rule::Reset,
        b"priority=low" => Rule::LowPriority(true),
        b"priority=normal" => Rule::LowPriority(false),
        rule if rule.starts_with(b"priority=") => return Err("a priority is low or normal".into()),
        rule if let Some(number) = rule.strip_prefix(b"rate=") => {
            let rate = natural(number).filter(|&rate| rate <= MAX_RATE);
            let rate = rate.ok_or(format!("a rate is from 1 to {MAX_RATE}, or 0 for no cap"))?;
            Rule::Rate(NonZeroU32::new(rate as u32))
        }
        b"+@all" | b"-@all" | b"allcommands" | b"nocommands" => rights(true, true, true),
        b"+@read" | b"-@read" => rights(true, false, false),
        b"+@write" | b"-@write" => rights(false, true, false),
        b"+@admin" | b"-@admin" => rights(false, false, true),
        b"+@connection" | b"+@transaction" => return Ok(None),
        b"allchannels" => keys(b"*", false, false)?,
        b"resetchannels" => Rule::ResetChannels,
        [b'&', _, ..] => keys(&word[1..], false, false)?,
        [b'>', _, ..] => Rule::AddPassword(Password(word[1..].into())),
        [b'<', _, ..] => Rule::RemovePassword(Password(word[1..].into())),
        [b'#', ..] => Rule::AddHash(text(&word[1..])),
        [b'!', ..] => Rule::RemoveHash(text(&word[1..])),
        [b'~', ..] => keys(&word[1..], true, true)?,
        [b'%', b'r', b'~', ..] => keys(&word[3..], true, false)?,
        [b'%', b'w', b'~', ..] => keys(&word[3..], false, true)?,
        [b'%', b'r', b'w', b'~', ..] => keys(&word[4..], true, true)?,
        [b'+' | b'-', ..] => {
            let word = quote(word);
            return Err(format!("{word} is not supported; use @read, @write, @admin or @all"));
        }
        _ => return Err("Syntax error".into()),
    }))
}

fn keys(glob: &[u8], read: bool, write: bool) -> std::result::Result<Rule, String> {
    if !glob.iter().all(|letter| letter.is_ascii_graphic() && !b"[\\".contains(letter)) {
        return Err("a key pattern is printable, and has only the wildcards * and ?".into());
    }
    Pattern::new(glob).map_err(|error| error.into_text().trim_start_matches("ERR ").to_owned())?;
    Ok(Rule::AddKeys(KeyPattern { glob: glob.into(), read, write }))
}

/// Whom a connection logged in as, and with which password.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sender {
    pub(super) name: String,
    pub(super) proven: Option<String>,
}
